# A mount exited with 1 if it was unmounted while it received a request

**Found by** `test_unreachable_mount_sends_no_old_page`, in about 2% of its runs on a busy machine. The last `close` of a lazily unmounted mount sends a release and ends the connection at once.

**Cause.** The read of the FUSE device returned `ECONNABORTED` instead of `ENODEV`, and the mount reported that as a failure.

**Fix.** Both mean an unmount. The mount does not request `FUSE_ABORT_ERROR`, so an abort already looked like one.

**Test.** That test, which shows the race only by chance.
