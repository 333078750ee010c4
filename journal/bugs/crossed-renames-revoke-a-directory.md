# Crossed renames of two mounts revoke a directory in use (open)

**Found by** a model that tested the clients. Release 0.4.0 has it too, and the manual had it only as a limit.

**How it showed.** Two mounts each moved a directory that a program on the other mount held. That program got `EIO` or `ESTALE` until it entered the directory again. No data was lost.

**Cause.** Each rename holds the kernel's locks while it waits for the other mount, which needs those locks to move its dentry. After 1 s the mount [revokes the directory](../mount-parent-traversal.md#two-mounts-that-wait-for-each-other) instead.

**Not fixed, and not attempted.** If one rename replied before the other mount has confirmed, `..` there would show the old parent after an acknowledged move, which is a wrong answer instead of an error.
The remaining candidate is that the leader refuses the second of two such renames before it is logged, so that its mount releases the locks and Linux repeats the call. That needs a new rule in the protocol of delegations.

**Test.** The expected failure `crossed_renames_revoke_a_current_directory`.
