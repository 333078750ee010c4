# A disconnected or stopped mount gave a false end of file and old pages

**Found.** It was documented. A model that followed up earlier leads reproduced it with `sendfile`.

**Cause.** The kernel answers these reads from its size and page cache, and the leader waits only 1.8 s for a recall.

**Fix.** When a delegation lapses, the mount drops the pages and adds 1 TiB to the kernel's size, so that every read sends a request.
`FIONREAD` truncates to 32 bits and stays as it was. A read during a lapse updates the size before its reply. For a stopped mount, a child
process does the same with `FUSE_NOTIFY_STORE` and `FUSE_NOTIFY_INVAL_INODE`. It uses a clone of the device, and fails the remaining
requests if the mount is killed while it waits for a page.

**Test.** `test_mount_lapses.py`, for both cases. `known_k9_disconnected_mount_returns_old_state.py` gets `EIO` for all four reads.

**Cost and limits.** Programs that run from the mount pause during an outage. The size of a file that is open for writing on the same mount
is not raised, because an append would take its offset and its file position from it; a false end of file remains there. `FIONREAD`,
`getcwd` and `..` cannot be made to fail.

**Failed attempts.** The first version added one byte, which made `FIONREAD` wrong for unchanged files. Marking the inode as bad was
rejected, because every failover would end all descriptors. A heartbeat was rejected as the watchdog's trigger, because load would fire it.

**Regression.** A model that reviewed the change stopped the mount just before its reply to `lseek`, which then returned the extended size
(review6-1). The watchdog now skips a file during such a reply. That only reduced it: the same model then saw it in 1 of 4 runs, and at once with `--metadata-cache`.
It also showed a false end of file just after the mount resumes, as in 0.2.0. Both are open, with expected failures. The watchdog stays, because the
false end of a stopped mount silently truncated copies.
