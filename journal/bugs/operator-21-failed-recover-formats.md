# A failed `recover` formatted the directory of a missing mount

**Found by** a model that tested the operator's procedures (`failed_recover_formats_missing_mount.py`).

**How it showed.** The master then started on the root file system.

**Cause.** Loading a state created its directory.

**Fix.** Only a starting master and a restore create it, and the restore verifies the backup first.

**Cost.** A restore reads the backup twice.

**Test.** `test_failed_recovery_formats_no_directory` in `test_recovery_commands.py`.
