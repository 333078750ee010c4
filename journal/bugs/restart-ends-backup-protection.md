# Below level 3, a restart of the masters ended the protection of the latest backup

**Found by** a model that tested the fix for [a missed freeze](master-that-misses-a-freeze.md).

**How it showed.** All masters returned with old disks. After `accept-restore`, a snapshot and a restart, `remove-server` accepted all three holders
of a chunk of the latest backup, which then could not read its file. The trash also expired at once.

**Cause.** A master took the epoch of its stored snapshot for an old one. Without a restore, nothing in a state of level 1 or 2 dates the rollback.

**Fix.** A stored epoch counts as dated only if level 3 has its time, or if it is epoch 1 of a restored cluster. Otherwise the start of the master
is the upper bound. The raise to level 3 stores its own time as that bound; without this, every later restart would renew the protection.

**Rejected.** A local file with the time would end the renewals below level 3 too, but adds a format to a data directory that earlier releases open.

**Cost.** Below level 3, after a freeze without a restore or a second restore, each restart of the leader renews the protection, as does the raise.
Trash and uploads then stay for another lifetime, and a removal or a purge of older chunks needs a new backup or that time.

**Tests.** `MissedFreezeTest.RestartedMastersProtectTheLatestBackupAndTheTrash` and `RestartAtLevel3NeitherEndsNorRenewsTheProtection`.
Their `FromSnapshot` cases failed before the fix.
