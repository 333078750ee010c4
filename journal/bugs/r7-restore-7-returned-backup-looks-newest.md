# The earlier file that a superseded backup brings back looks like the newest backup (open)

**Found by** a model that tested the restore fixes. Its modification time follows that of the latest backup, and its mode is 0600.

**Cause.** `UndoReplacement` copies the file, because `Disk` can neither link files nor set their attributes.

**Not fixed.** No fix was tried. Undoing the change would bring back a worse bug: a superseded backup that replaces the earlier file.

**Test.** `test_superseded_backup_keeps_the_modification_time_of_the_earlier_file`, an expected failure.
