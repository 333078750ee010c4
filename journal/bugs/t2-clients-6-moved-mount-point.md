# A mount failed opens after a parent of its mount point was renamed

**Found.** A model that tested the clients got `EIO` from every file whose size another client changed afterwards.

**Cause.** Probes used the path that the mount had at its start.

**Fix.** A probe checks the device at that path, and otherwise finds the mount point in `/proc/thread-self/mountinfo`. It thus also stays out of a later mount at the old path.

**Test.** `test_mount_follows_the_rename_of_its_parent`.

**Limits.** No path leads to a covered or lazily unmounted mount.
