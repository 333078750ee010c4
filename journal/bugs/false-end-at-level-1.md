# A false end of file at level 1

**Found.** It was documented. An io_uring read at the end of a file missed another client's append.

**Cause.** The kernel ends an asynchronous read at its size without a request, and level 1 has no recall that would update the size.

**Partly fixed.** On Linux 7.3, io_uring polls the file before each read. At level 1 the mount now answers that poll only after it has queried the size and the kernel has taken it.

**Test.** `test_io_uring_reads_the_append_of_another_client`.

**Cost.** One query for each such read, at level 1.

**What remains.** `FIONREAD`, `sendfile`, `io_submit` and io_uring with `O_NONBLOCK` send no request at all, and a poll cannot fail a read. `test_mount_at_level_1_gives_no_false_end` now uses `O_NONBLOCK`.
No complete fix exists. The right size needs a message before the other client's write is acknowledged, and at level 1 a master of 0.1.0, which sends none, can become the leader at any time.
A size that stays extended would end no read falsely, but `FIONREAD` would still be old, and `lseek(SEEK_END)` and appends could never succeed.
