# `lseek` fails on a lazily unmounted mount

**Found.** A model that tested the fixes of the mount called `lseek(SEEK_END)` after `umount -l` and an outage. It waited for the timeout and failed.

**Cause.** Only a probe can lower or verify the kernel's size, and no path leads to such a mount. Since sizes are extended by a notification, an outage is enough.

**Partly fixed.** The call fails at once, and appends do not wait for a delegation that cannot return. A descriptor of the root would keep a path, but would make every ordinary unmount fail with `EBUSY`.

**Test.** `test_lazily_unmounted_mount_seeks_to_the_new_end` is an expected failure.
