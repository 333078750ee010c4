# Below level 3, `put --overwrite` missed the purge of a directory

**Found by** a model that tested the client fixes. During `put --overwrite - /top/name`, `mkdir /top/name` and `rm --purge /top/name` did not fail the
upload. With `-p`, the purge of an empty parent was missed too.

**Cause.** Since 8fe203f, the leader took each non-recursive purge of a directory below the top level for the [pruning of an S3 delete](r7-client-3-pruning-fails-overwrite.md), and did not record it.

**Fix.** Only a purge that expects a directory counts as pruning; `rm` expects no kind. That alone would miss the S3 delete of the key `name/`, so a pruning is also recorded,
for its own path and not for the paths below it. That history is not replicated, so the log computes the same.

**Test.** `test_overwrite_at_level_2_recreates_no_purged_directory_path` failed before. `OlderVersionTest.PathStaysAbsentWhenItsEmptiedParentIsPruned` now sends the kind, as every gateway does.

**Cost.** Below level 3, a pruning takes one of the history's 65,536 entries. It fails an upload to the pruned path itself, which level 3 allows.
