# Below level 3, a master that missed a freeze did not protect the latest backup

**Found by** a model that tested the restore fixes.

**How it showed.** All masters returned with old disks. One follower was paused from before the freeze until after `accept-restore`, and later led.
`remove-server` then accepted all three holders of a chunk of the latest backup. An immediate acceptance had the same effect without a pause.
Such a leader also expired the trash at once.

**Cause.** Below level 3 the state stores no time of an acceptance, and a master noted a rollback only if its poll, every 200 ms, found the cluster frozen.

**Fix.** A master keeps the time of the acceptance in memory when it applies that command. If a fetched snapshot raises the epoch instead, the time is
unknown, and the current time is its upper bound. Removal, deletion, compaction and the expiry of trash and uploads all use these times.

**Rejected.** Noting the current time at every increase of the epoch would not count a backup taken before the next poll, or before a replay of the log.

**Cost.** If the last acceptance was below level 3, a master that learns of it from a snapshot, such as one with an empty disk, starts the protection again:
while it leads, for at most one lifetime, trash and uploads do not expire, and a removal can need a new backup.

**Limit.** After a freeze without a restore, a master that starts from a stored snapshot with the acceptance still had no time: see [the later fix](restart-ends-backup-protection.md).

**Tests.** The four cases of `MissedFreezeTest` failed before the fix.
