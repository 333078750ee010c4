# Two S3 answers below level 3 (open)

**Found.** The model that fixed [directory keys](s3-11-phantom-directories.md) and [Last-Modified](s3-3-last-modified.md) at level 3 listed both.

**Cause.** The commands and the state of levels 1 and 2 are frozen. Level 2 cannot remove a file and its empty parents in one command, and
level 1 stores no time that a writer cannot choose.

**Not fixed.** The options were judged by reading, and none was built. `rackfs raise-feature-level` ends both.

| Answer | Option | Why not |
|---|---|---|
| A listing shows an empty directory key during a delete | Remove the parent recursively | It would remove a concurrent put |
| | Mark the parent first, and hide it in listings | The removal requires a directory without attributes, which is what protects a put of its key |
| | Hide every empty directory without a marker | The manual promises that other interfaces' empty directories are listed |
| | Refuse the delete | No nested key could be deleted during an upgrade |
| Last-Modified decreases at level 1 | Report the parent's modification time if it is later | Each new sibling would fail `If-Unmodified-Since`, and make `sync` copy the file again |
| | The leader adds the time as an attribute | It would be visible, count against the limits of attributes, and miss renames |

**Test.** `test_listing_at_level_2_has_only_keys_that_were_put` and `test_replacement_at_level_1_does_not_decrease_last_modified`, expected
failures.
