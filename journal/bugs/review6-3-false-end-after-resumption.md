# A false end of file after a stopped mount resumed, and beside a writer

**Found.** A model that reviewed the fix of [the false end of file](K9-false-end-of-lapsed-mount.md) called `stat` beside asynchronous reads, and stopped the mount for 2.3 s.
The case of a writable descriptor was a known issue.

**Cause.** Every reply with attributes ended the extension of the size, although the delegation had not returned and appends recalled nothing. A file with a writable descriptor
was never extended.

**Fix.** Only the return of the delegation ends an extension. Before the reply to `stat`, or to a short read of pages, the mount invalidates the inode, so that the kernel keeps its size.
Files with writers are extended too. A write whose offset can be an extended size fails with `ESTALE`. The kernel does not raise its size after an asynchronous write that began
below an extended one, so a probe precedes that reply.

**Test.** `test_stat_does_not_end_an_extension`, `test_stopped_mount_gives_no_false_end_of_file[writer]` and `test_writes_do_not_use_an_extended_size`. The reviewer's script saw no
false end in 12 stops and 12,064 appends; it had seen 4 to 20.

**Cost and limits.** `RWF_APPEND` fails during a lapse, also one of a failover, if the file is open for reading on that mount. After a lapse, each extending write to such a file costs
a probe for 10 s, and with `O_DIRECT` or io_uring until it is closed. A file with an `O_APPEND` descriptor is still not extended, because its appends would fail in every failover.
