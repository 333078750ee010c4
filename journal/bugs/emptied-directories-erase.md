# Masters read an erased slot while they cleaned up emptied directories

**Found by** AddressSanitizer in `test_overloaded_batch_deletes_leave_no_directory_below_level_3`, where all three masters aborted. The same test had
passed in the release build.

**Cause.** The predicate of `absl::erase_if` in [the fix for directory keys](s3-directory-keys-below-level-3.md) searched the B-tree that was being erased from.
That function compacts a leaf in place, so the search read a slot that had been moved.

**Fix.** The members are collected first, and replace the map.

**Test.** That test, under AddressSanitizer.
