# `lseek` of a delayed caller returned the extended size

**Found by** a model that reviewed [the first fix](review6-1-seek-returns-extended-size.md).

**How it showed.** `lseek(SEEK_END)` returned a size that was 1 TiB too large if its caller got no CPU for 180 ms after the reply, and the mount was stopped or lost its delegation meanwhile.

**Cause.** A timer stood for the completion of the call, which reads the kernel's size after the reply.

**Fix.** The watchdog observes the caller of each file's last `lseek` in `/proc`. The size is extended only after that thread has blocked or used 1 ms of CPU time. Earlier callers have finished, because the call holds the lock of the inode.
A probe for that lock was rejected, because a stopped mount cannot answer it. `/proc/TID/stat` needs the lock of `execve`, so the watchdog reads `status` and `schedstat`.

The same state of the process that drops last pages now replaces the watchdog's 100 ms before an extension.

**Test.** `test_seek_of_a_delayed_caller_returns_no_extended_size`, which failed in 2 of 2 runs with 0.4.0.

**Cost and remainder.** While the caller is starved, the size stays exact, so an asynchronous read or `sendfile` can end at the old size if another client appends during the expiry. No design avoids both, because both callers read one field
at times that the mount does not control, and the writer does not wait. The new case needs all conditions of the old one and two more. For a caller outside the mount's PID namespace, only the timer applies. `statx` with `AT_STATX_DONT_SYNC` still returns the extended size.
