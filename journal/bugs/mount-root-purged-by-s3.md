# An S3 delete ended a mount of its prefix

**Found.** A model that tested the clients deleted the last object below the `--path` of a running mount. The mount failed every call from then on,
also after new puts below that prefix.

**Cause.** The delete purges the emptied directory, as the manual says, and the next put creates one with another id. The mount knew its root only by id.

**Fix.** While its root is purged, the mount looks its path up every second. It then takes the delegation of the new directory and checks all directories
that the kernel holds. Two designs were rejected without being built. An attribute that keeps the directory needs write access, and a leader that
spares delegated directories would let a reader add a key to the owner's listings.

**Test.** `test_mount_follows_a_prefix_that_an_s3_delete_has_emptied`.

**Limits.** The mount cannot create its root, so writes fail until another client does. A root in the trash is not replaced, because it can be restored.
A mount at level 1 does not follow.
