# The earlier file that a superseded backup brings back looks like the newest backup

**Found by** a model that tested the restore fixes. Its modification time follows that of the latest backup, and its mode is 0600.

**Cause.** `UndoReplacement` copies the file, because `Disk` can neither link files nor set their attributes.

**Fix.** The command reads the attributes of the earlier file at its start, and gives its times, owner and mode to the copy before the rename.

**Rejected.** A hard link to the earlier file would remain after a crash, and some file systems have none.

**Limit.** If the user may not set the owner and group, the mode stays 0600. Extended attributes are not copied.

**Test.** `test_superseded_backup_does_not_remain_at_its_path` now compares the time and the mode, and failed before the fix.
