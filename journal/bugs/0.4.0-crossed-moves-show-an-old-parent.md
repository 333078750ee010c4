# Two mounts that moved each other's directories showed an old parent

**Found by** `test_mounts_that_move_each_others_directories_stay_current`, once, at a load average above 300 on 32 cores.

**How it showed.** After both renames had returned, `..` of an open descriptor on the other mount had the inode number of the old parent.
The mounts had logged "revoking a directory that the kernel has not moved".

**Cause.** A late probe is enough; the crossed moves only force the revocation. There were two gaps:

- The mount waited 100 ms for the lookup that revokes a directory, and then confirmed the recall whatever had happened.
- After an expiry, a request compares the mount's node table with the masters, and fails if it may have come through an old `..`. But a correction changes that table before the kernel, so the comparison found nothing while one was running.

**Fix.** The confirmation waits for the revocation, so a late one lets the delegation expire. The corrections in progress keep their own fence, which applies for as long as the delegation has expired.
The mount's own rename of a directory with a second node waits for up to 10 s instead of 100 ms.

**Test.** `test_late_probe_shows_no_old_parent` delays each probe with `strace`. Three of its first four cases failed before.

**A third gap** showed when that test failed on a loaded machine. The fence applies to a caller that holds the moved directory. If the revocation came between the caller's `..` and its inspection, `statx` of its descriptor
failed with `EIO`, which counted as another file. It now counts as that directory. The test's delay of 1.5 s gives that order. The fence's end is also compared with the start of the check, whose queries can outlast it.

**The same mistake.** On a mount to which no path leads, the revocation failed at once, the mount confirmed, and `..` led to the old parent for good. The revocation is now repeated until it succeeds or the kernel
forgets the directory, so the delegation stays expired and the fence stays (`test_unreachable_mount_shows_no_old_parent`).

**Cost.** On an overloaded machine, the other client's rename can wait for the expiry, 1.8 s, instead of 1.1 s.
