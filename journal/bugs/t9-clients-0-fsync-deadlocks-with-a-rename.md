# An fsync deadlocks with a rename in the root of a mount

**Found by** a model that tested the clients. A file in the root was in `fsync`, another thread renamed or unlinked it, and another client changed its size.
Both calls, and every later listing of the root, blocked until `umount -f`. Release 0.2.0 has the bug too.

**Cause.** The rename holds the root's lock and waits for the file's. The `fsync` holds that, and waited without a deadline for a probe of the size.
The probe needs the root's lock to look up the probe directory, which only an earlier probe or the lookup of a subdirectory had cached.

**Fix.** An `open` for writing caches the probe directory. Because the kernel can evict it, `fsync` and attribute changes wait for a probe for at most 10 s,
as extending writes already did. A truncation of a file that is open under two names had the same deadlock.

**Tests.** `test_mount_root_lock.py`. All cases hang without the fix.

**Cost.** At most one more lookup every 10 s, which does not reach the masters.

**Open.** After an eviction, the same calls stall for 10 s, during which the kernel keeps its old size: `fsync_does_not_wait_for_a_rename_after_an_eviction`.
A descriptor would pin the name, but would make an unmount fail with `EBUSY`, so that was not built.

**Attempt.** A probe thread held an `O_PATH` descriptor of the probe directory through the detached clone of the mount, which causes no `EBUSY`.
The stall disappeared, and the tests of the mount's exit, resources and lost paths passed once. It was left out: the clone needs `CAP_SYS_ADMIN`, so other mounts
would still stall, and the end of every privileged mount would depend on one more thread, which was not tested under load.
