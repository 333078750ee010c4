# A repeated nonblocking read failed through an overlay that `mountinfo` omits

**Found by** a model that tested the [earlier fix](overlay-repeats-nonblocking-read.md). `EINVAL` remained after a `chroot` below the overlay's root, `umount -l` or `unshare(CLONE_NEWNS)`.

**Cause.** `IsOverlayDescriptor` returned false if `mountinfo` had no line for the descriptor's mount.

**Fix.** Such a descriptor counts if it has a path and the inode number of the file, apart from the high bits that `xino` uses.

**Rejected.** Accepting every unlisted mount would include pipes, sockets and eventfds, on which a thread can block while its io_uring transfer runs.

**Test.** `test_overlay_outside_mountinfo_repeats_a_nonblocking_read` failed before the fix.

**Cost and limits.** One `statx` and one `readlink` for such a read. The io_uring check misses a transfer if its thread has no direct descriptor of the file and
is blocked on another file that has the same inode number on an unlisted mount.
