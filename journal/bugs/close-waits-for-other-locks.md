# `close` waited for the lock requests of other owners

**Found.** A model that tested the fixes of the mount suspected that the [repeated release](record-lock-outlives-its-process.md) delays `close`. The model that fixed it reproduced that with any lock request: during an outage of the masters,
each `close` of a read-only descriptor without locks waited for up to `--timeout`.

**Cause.** The flush and the release took the mutex of the file's locks to find that they had none. A lock request holds that mutex until the masters answer.

**Fix.** The flush first looks for its owner in a set with its own mutex, which includes the requests in progress. The release skips a descriptor that has never requested a lock.

**Test.** `test_close_without_locks_does_not_wait_for_a_lock_request`. It covers the flush; `close` does not wait for the release.
