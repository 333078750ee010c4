# An append fails with ESTALE directly after a stopped mount resumes

**Found by** a model that tested the mount. After a stop of 0.45 s, a write to an `O_RDWR | O_APPEND` descriptor directly after `SIGCONT`
gave `ESTALE` in 39 of 40 runs, and in none with release 0.2.0.

**Cause.** While a mount is stopped, the kernel's size of a file that is open for reading is extended, which prevents a false end of file.
The mount refuses an append that began with that size, and restores the size only after it has resumed.

**Partly fixed** by [a reply of `EINTR`](0.4.0-N67-writes-from-a-wrong-size.md).

**Failed attempt.** Accepting a `write` at the extended size as an append, as the mount does for `pwrite`, passes that test.
But the kernel computes the descriptor's position from that size: `lseek(SEEK_CUR)` returned 2^40 + 2 for a file of 2 bytes. That replaces an error with a wrong answer.
