# A mount that dropped buffered writes exited with 75 or 0

**Found.** A model that tested the clients ended a mount whose chunkservers were unreachable.

**Cause.** The mount returned the retryable error of its last flush as it was, and ignored writes that had failed earlier.

**Fix.** It exits with 1 if an open descriptor has a failed write that no flush has reported.

**Test.** `test_mount_with_an_unreported_failed_write_exits_with_1`.
