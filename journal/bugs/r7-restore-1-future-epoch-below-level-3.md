# Below level 3, a future restore epoch was taken for the time of the restore

**Found by** a model that tested the restore fixes. After `--min-restore-epoch` with a value in the future, a new backup did not unblock `drain`,
`remove-server` or purges, and old trash expired as soon as the masters restarted.

**Cause.** Levels 1 and 2 log no time of an acceptance, so the masters use the restore epoch. The option, or a fast clock, puts it in the future.

**Fix.** While the epoch is ahead of the cluster time, a master uses the last time at which it saw the restore pending, or else the time at which it first
saw the accepted state. Neither precedes the restore. The log is unchanged.

**Rejected.** Suspending expiry until the clock passes the epoch could last for decades.

**Cost.** While the epoch is in the future, a master's restart suspends expiry for another lifetime, and protects other backups until the next one.
Both also recur once when the clock reaches the epoch.

**Tests.** `BackupAtLevel2EndsTheProtectionAfterARestoreWithAFutureEpoch` and `TrashAtLevel2OutlastsARestartAfterARestoreWithAFutureEpoch` failed before the fix.
