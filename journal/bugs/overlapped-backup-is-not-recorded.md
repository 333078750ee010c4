# A backup was not recorded if another started before its end

**Found by** a model that read the code, as a lead. It was reproduced in a unit test only.

**How it showed.** A backup succeeded, but if the later one then failed, the backup age stayed that of an earlier one. The chunks of that one stayed held, and the protection
after a restore continued. No data was lost.

**Cause.** The state had only the latest start, so `FinishBackup` could not name the start of its own backup.

**Fix.** Level 3 keeps the unfinished starts, and finishes the last one that the file contains. The result is that of an end logged before the later start.
Levels 1 and 2 still ignore that end, because 0.2.0 must compute the same state.

**Cost.** Up to 64 starts in the snapshot header.

**Test.** `BackupHoldsTest.OnlyLevel3FinishesABackupAfterTheStartOfAnother` failed before the fix.
