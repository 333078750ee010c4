# `master-state backup` exited with 75 after a failed directory sync

**Found by** a model that tested the [earlier fix](backup-exits-retryable-after-replacement.md). With `ENOMEM` from the sync after the rename, the command exited with 75,
which promises no effect. With other errors, its message did not mention the replacement.

**Cause.** `PublishFile` returned the error of the sync unchanged.

**Fix.** That error is never retryable, and says that the file was replaced.

**Test.** `test_failed_sync_of_the_replacement_is_not_retryable` failed before the fix.

**Cost.** None.
