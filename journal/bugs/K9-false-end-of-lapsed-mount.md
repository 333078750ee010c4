# A disconnected or stopped mount gave a false end of file and old pages

**Found.** It was documented. A model that followed up earlier leads reproduced it with `sendfile`.

**Cause.** The kernel answers these reads from its size and page cache, and the leader waits only 1.8 s for a recall.

**Fix.** When a delegation lapses, the mount drops the pages and adds 1 TiB to the kernel's size, so that every read sends a request.
`FIONREAD` truncates to 32 bits and stays as it was. A read during a lapse updates the size before its reply. For a stopped mount, a child
process does the same with `FUSE_NOTIFY_STORE` and `FUSE_NOTIFY_INVAL_INODE`. It uses a clone of the device, and fails the remaining
requests if the mount is killed while it waits for a page.

**Test.** `test_mount_lapses.py`, for both cases. `known_k9_disconnected_mount_returns_old_state.py` gets `EIO` for all four reads.

**Cost and limits.** Programs that run from the mount pause during an outage. `FIONREAD`,
`getcwd` and `..` cannot be made to fail.

**Failed attempts.** The first version added one byte, which made `FIONREAD` wrong for unchanged files. Marking the inode as bad was
rejected, because every failover would end all descriptors. A heartbeat was rejected as the watchdog's trigger, because load would fire it.

**Regressions.** The first version had [a wrong `lseek`](review6-1-seek-returns-extended-size.md), [a false end after a stop](review6-3-false-end-after-resumption.md)
and [a thread for each open file](t2-clients-3-thread-per-open-file.md). It also left out every file that was open for writing.

**`FIONREAD` has no fix.** `do_vfs_ioctl` returns `i_size` minus the position for every regular file, without calling the file system, so the call can neither
wait nor fail. A disconnected mount cannot learn the right size, and writers wait less than 2 s for it. For a stopped mount alone, the watchdog could be a second
client with its own delegations. That was not built: a notification can only raise a size, so it would still miss truncations.
