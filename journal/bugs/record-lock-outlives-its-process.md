# The record lock of a process that died during an outage stayed

**Found.** A model that tested the clients killed the masters, and then a worker that had locked a file through an inherited descriptor. Other mounts got `EAGAIN` until the parent closed the file.

**Cause.** The flush of `close` tried the release once. Only the release of the file description repeated it.

**Fix.** The release stays pending, and a task repeats it. It also precedes the owner's next lock request, so a late repetition cannot remove a new lock.

**Test.** `test_close_during_an_outage_releases_record_locks_afterwards`.

**Cost.** One thread for each failed release, until the masters return.
