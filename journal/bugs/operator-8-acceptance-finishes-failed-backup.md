# The acceptance counted a failed backup as finished

**Found by** a model that tested the operator's procedures (`acceptance_finishes_failed_backup.py`).

**How it showed.** After a failed backup and a recovery from a survivor, the last good backup no longer restored a compacted file.

**Cause.** Every acceptance finished the last started backup, which is right only if the state came from that backup.

**Fix.** From feature level 3 on, the first command of a restored group says whether it came from a backup file, and only then finishes it.

**What remains.** Levels 1 and 2 keep the old rule, since all releases must compute the same state. Raising the level before the acceptance
avoids it.

**Test.** `RestoreDataTest.RecoveryFromASurvivorDoesNotFinishAFailedBackup` failed before the fix.
