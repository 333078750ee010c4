# A backup replaced one with state that the masters lacked

**Found by** a model that tested the operator's procedures (`backup_replaces_state_that_masters_lack.py`).

**How it showed.** After a recovery from an older state and some use, the daily backup overwrote the only state with a file.

**Cause.** It compared log indexes, which a restore reuses.

**Fix.** The restore commands append a command with the ballot and index that the new group began from, and the state keeps that list. A
backup of an earlier group is replaced only if one of those points covers it. A rollback without a restore has no such point.

**Second fix.** After such a rollback the daily backup failed for good, even if the masters had all commands of the earlier file. A state that
contains the end of a backup contains that backup, so the file is now replaced if its start is that of the last finished backup. The start alone
would confuse two overlapping backups, so level 3 also stores the last index of the finished one. Older files of a rotation are still refused,
because nothing records where the lost history branched off. `BackupIsReplacedAfterARollbackToALaterState` fails without this, and
`BackupIsNotReplacedAfterARollbackToAnEarlierState` covers the refusal.

**Cost.** Below feature level 3 the list is not kept, so the first backup after any restore is refused until the earlier file is moved away.

**Test.** `RestoreDataTest.BackupIsNotReplacedByAStateThatBeganBeforeIt` and `BackupFromBeforeARestoreAtAnOlderLevelIsKept` failed before
the fix.
