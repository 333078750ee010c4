# Compaction destroyed the files of a first backup that the recovered state lacked

**Found by** a model that tested the operator's tools (`first_backup_unprotected_without_user_change.py`, `first_backup_unprotected_after_recover.py`).

**How it showed.** The masters were recovered from a survivor that had stopped before the cluster's first backup. After some compaction the backup was restored instead, and files that nobody had changed had no replica.

**Cause.** Compaction held its source chunks only if the state had the start of a backup.

**Fix.** After an acceptance at level 3 it holds them without one too, until the first backup or for `trash.lifetime`. Below level 3 the leader [already keeps](operator-8-acceptance-finishes-failed-backup.md) those replicas.

**Wrong guess.** The holds of an expired older backup seemed to end at once, too. They do not, because the expiry is suspended after a restore.

**Test.** `RestoreDataTest.CompactionKeepsTheFirstBackupThatARecoveredStateLacks` failed before the fix.

**Cost.** After a recovery, compaction frees no space until a backup is taken or `trash.lifetime` has passed, also in a cluster without backups.
