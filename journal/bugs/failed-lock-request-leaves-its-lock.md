# `F_SETLKW` failed with `EBADF` but left its lock

**Found by** a model that tested the mount's locks. The model that fixed it found the second effect.

**How it showed.** One thread waits in `F_SETLKW`, and another closes that descriptor. The call returned `EBADF` after the grant. If a duplicate stayed open, other
processes were still refused. Without a duplicate, the release of the handle also released the locks that the process had set through another descriptor since the `close`.

**Cause.** The flush of `close` releases only existing locks. `fcntl_setlk` notices the race after the mount's reply and calls `locks_remove_posix`, but no release reaches
the mount. Before July 2024, Linux sent one for the range of the call.

**Fix.** Such a request fails before its next attempt, so no lock has to be released. A flush does not say which duplicate was closed, so `PendingRecordLocks` compares the descriptors in the system calls
of both threads. If either is unknown, the request fails with `ENOLCK`. A flush can also overtake the request, so every attempt on a handle that has had a flush checks that its descriptor is open.
The check holds the mutex of the file's locks, so a later flush releases the new lock.

**Test.** `tests/cluster/test_mount_closed_locks.py`. Five of its seven cases fail without the fix; the other two check that the close of a duplicate ends no call.

**Cost.** One inspection of `/proc` for each attempt on a handle that has had a flush, also that of a child process. A lock and unlock took 4.0 to 6.3 ms with it and 3.4 to 5.7 ms without, in three alternating runs
on a loaded machine. Without ptrace permission, or with `close_range`, a call also fails if its process closes only a duplicate meanwhile.

**Not built.** A release after the grant could remove a range that another thread has locked. Checking only that the descriptor is open misses the reuse of its number.

**What remains.** If the flush overtakes the request, the mount receives the same requests as for a valid call after the close of a duplicate. Without ptrace permission, or if the number
already refers to the file again, both effects are then still possible. `test_close_before_a_lock_request_needs_no_ptrace_permission` is an expected failure; it delays the request with a page fault.
