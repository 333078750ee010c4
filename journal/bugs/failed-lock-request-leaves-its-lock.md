# `F_SETLKW` fails with `EBADF` but leaves its lock

**Found by** a model that tested the mount's locks. The model that attempted a fix found the second effect.

**How it shows.** One thread waits in `F_SETLKW`, and another closes that descriptor. The call returns `EBADF` after the grant. If a duplicate stays open, other
processes are still refused. Without a duplicate, the release of the handle also releases the locks that the process has set through another descriptor since the `close`.

**Cause.** The flush of `close` releases only existing locks. `fcntl_setlk` notices the race after the mount's reply and calls `locks_remove_posix`, but no release reaches
the mount. Before July 2024, Linux sent one for the range of the call.

**Open; one fix was built and reverted.** A flush does not say which duplicate was closed, so 3989a44 read the descriptor numbers of both system calls from `/proc`, and failed a request
whose number was closed. That removed both effects for a waiting call, but failed valid calls:

- Linux frees a number before it sends the flush, so another thread's `dup` and lock request can precede that flush. A model that tested the fix ran four threads that each locked, wrote and closed
  their own duplicate: 145 of 400 `F_SETLKW` and 47 of 400 `F_SETLK` calls got `EBADF`.
- Without ptrace permission the numbers are unknown, so the close of any duplicate ended a waiting call with `ENOLCK`.

Both hit correct programs, while the bug needs a program that closes a descriptor in use.

**Not built.** A release after the grant could remove a range that another thread has locked. Checking only that the descriptor is still open misses the reuse of its number,
needs ptrace permission, and reads `/proc` for each lock attempt.

**Tests.** `test_lock_request_on_a_closed_descriptor_leaves_no_lock` and `test_lock_request_on_a_closed_handle_releases_no_later_lock` are expected failures.
`tests/cluster/mount/test_mount_closed_locks.py` has the valid calls that a fix must not fail.
