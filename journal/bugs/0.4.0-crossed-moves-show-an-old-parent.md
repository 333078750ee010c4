# Two mounts that moved each other's directories showed an old parent

**Found by** `test_mounts_that_move_each_others_directories_stay_current`, once, at a load average above 300 on 32 cores. **Open.**

**How it showed.** After both renames had returned, `..` of an open descriptor on the other mount had the inode number of the old parent. The test accepts only the new parent or an error.
The mounts had logged "revoking a directory that the kernel has not moved".

**Cause.** Not traced. Each rename holds the kernel locks that the other mount's recall needs, so the recalls end with a revocation, which may take effect late on such a machine.
