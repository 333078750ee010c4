# `lseek` fails on a lazily unmounted mount

**Found.** A model that tested the fixes of the mount called `lseek(SEEK_END)` after `umount -l` and an outage. It waited for the timeout and failed.

**Cause.** Only a probe can lower or verify the kernel's size, and no path leads to such a mount. Since sizes are extended by a notification, an outage is enough.

**Partly fixed.** The call fails at once, and appends do not wait for a delegation that cannot return. A descriptor of the root would keep a path, but would make every ordinary unmount fail with `EBUSY`.

**Second fix.** A clone from `open_tree` does not make the original busy. With `CAP_SYS_ADMIN` the mount keeps one for its probes, until it has left the mount table and no file is open.

**Test.** `test_open_file_stays_current`, for a lazy unmount and a covered mount point.

**Cost.** After an unmount, the process of a privileged mount ends up to 100 ms later.

**What remains.** An unprivileged mount cannot be cloned. The clone also keeps the session alive, so it must go when the last file is closed, although a current directory can still open one.
`test_lazily_unmounted_mount_seeks_to_the_new_end` shows that case as an expected failure. A reply to `lseek` without a probe was rejected, because the kernel can discard it and return the old size.
**Old sizes.** A recall whose probe fails is never confirmed, so the delegation expires and a notification extends the size. Two cases escaped that, and gave a false end of file. With an `O_APPEND` descriptor, the extension
waited for a probe to lock the inode; it no longer does if no path leads to the mount, or for over 300 ms if the probe directory is not cached. A write of this mount under a second name recalls nothing; a failed or timed-out probe of such a
file now counts as an expiry. Counting it for every file was rejected, because the appends of a single writer would then fail. Tests: `test_mount_without_path.py`. The evicted directory and the timeout have no test.
