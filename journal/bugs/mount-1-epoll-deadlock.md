# Go programs deadlocked the mount

**Found.** A model that tested the mount copied files to it with rclone and restic. Both hung after a few files, and the mount survived
`SIGKILL`.

**Cause.** For a descriptor with `O_NONBLOCK`, the thread that receives requests read `fdinfo` of all descriptors of the caller. That of an
epoll instance takes a mutex, which another thread of the caller held while it waited for its `POLL` request.

**Fix.** `fdinfo` is read only after `statx` has shown that the descriptor is the file. Reading the other calls showed that `stat`,
`syscall` and `maps` in `/proc` need locks that `execve` or `mmap` hold across FUSE requests. So every inspection runs on a thread without
the FUSE device, and its caller waits at most about 2 s. An io_uring worker is now recognized by `comm`, which needs no lock.

**Test.** `test_write_beside_an_epoll_registration`, and rclone and restic in `test_program_survives_rack_loss`.
`go_program_deadlocks_mount.py` passes in both modes.

**Cost and limits.** One thread start for each transfer with `O_NONBLOCK` or io_uring; not timed.

**Failed attempts.** The first test ran eight threads that registered and wrote files, and passed on the old binary. Queueing both requests
at a paused mount fixed their order. One run of the restic script exceeded its 40 s beside eleven other scripts, with a mount that answered;
the next, alone, passed.
