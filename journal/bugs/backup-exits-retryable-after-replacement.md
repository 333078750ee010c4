# `master-state backup` exited with 75 after replacing its file

**Found by** a model that tested the operator's tools.

**How it showed.** The masters stopped between the rename of the file and `FinishBackup`. The command exited with 75, which promises no effect.

**Cause.** The retryable error of that request was returned unchanged.

**Fix.** The command exits with 1. Its message says that the file has the new state, which the masters have not confirmed as the latest backup.

**Rejected.** Bringing the earlier file back is unsafe: the request may have been applied, which releases the chunks of the earlier backup.

**Test.** `test_failure_after_the_replacement_is_not_retryable` failed before the fix.

**Cost.** None.
