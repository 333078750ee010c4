# Below level 3, `put --overwrite` misses the purge of a directory (open)

**Found by** a model that tested the client fixes. During `put --overwrite - /top/name`, `mkdir /top/name` and `rm --purge /top/name` did not fail the
upload. With `-p`, the purge of an empty parent was missed too.

**Cause.** Since 8fe203f, the leader takes each non-recursive purge of a directory below the top level for the [pruning of an S3 delete](r7-client-3-pruning-fails-overwrite.md).

**No fix was tried.**

**Test.** The expected failure `overwrite_at_level_2_recreates_no_purged_directory_path`.
