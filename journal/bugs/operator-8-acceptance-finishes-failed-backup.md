# The acceptance counted a failed backup as finished

**Found by** a model that tested the operator's procedures (`acceptance_finishes_failed_backup.py`).

**How it showed.** After a failed backup and a recovery from a survivor, the last good backup no longer restored a compacted file.

**Cause.** Every acceptance finished the last started backup, which is right only if the state came from that backup.

**Fix.** From feature level 3 on, the first command of a restored group says whether it came from a backup file, and only then finishes it.

**Older levels.** Levels 1 and 2 keep the old rule, since all releases must compute the same state. Their log forgets the chunks, but the
older backup lists the disks itself, so the leader now keeps the files: it deletes no chunk of an earlier epoch until a backup that started after
the restore has finished, or for `trash.lifetime`. Until then a purge of older data frees no space. Withholding the command that ends the holds was
rejected, because that command also empties the trash. The first version compared with the restore epoch, which is rounded down to a second; on
real processes the failed backup fell into that second and counted as new. `RecoveryAtLevel2KeepsTheReplicasOfTheLastGoodBackup` and
`NewBackupAtLevel2FreesTheReplicasThatARecoveryKept` fail without the fix.

**Gaps and regressions of that fix,** found by a model that tested it. Each test failed before its fix.

| Script | Cause and fix | Test |
|---|---|---|
| `accepted_rollback_does_not_protect_backup.py` | These levels record no time for a freeze without a restore. Each master now remembers when it last saw the freeze, until it restarts | `RollbackAtLevel2KeepsTheReplicasOfTheLastGoodBackup` |
| `level_raise_ends_protection_of_backup.py` | The rule tested the current level instead of that of the acceptance | `RaisingTheLevelKeepsTheReplicasOfTheLastGoodBackup` |
| `compaction_after_recovery_fills_cluster.py` | Compaction did not know that its sources are kept, and filled the cluster. It now has the limit that a backup causes | `NearlyFullClusterStaysWritableAfterARecoveryAtLevel2` |
| `purge_after_recovery_blocks_drain.py` | The kept deletions blocked the drain of a destroyed server, with a false cause. A drain now ignores those of freed chunks | `KeptReplicasOfFreedChunksDoNotBlockTheDrainOfADeadServer` |

**Test.** `RestoreDataTest.RecoveryFromASurvivorDoesNotFinishAFailedBackup` failed before the fix.
