# `F_SETLKW` fails with `EBADF` but leaves its lock

**Found by** a model that tested the mount's locks.

**How it shows.** One thread waits in `F_SETLKW`, another closes that descriptor, and a duplicate stays open. The call returns `EBADF` after the grant, but other
processes are still refused.

**Cause,** from the code and not traced. The flush of `close` releases only existing locks, and Linux notices the race only after the mount's reply.

**Open; no fix was built.** A flush cannot simply end the owner's waiters, because it does not say which of the duplicates was closed.

**Test.** `test_lock_request_on_a_closed_descriptor_leaves_no_lock` is an expected failure.
