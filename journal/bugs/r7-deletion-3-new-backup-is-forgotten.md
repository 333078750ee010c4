# Below level 3, a backup after a restore is forgotten (partly fixed)

**Found by** a model that tested the deletion fixes. After a restore with a future epoch, a new backup unblocked `drain`, but `remove-server` was refused
after a restart of the masters, or once the clock passed the epoch.

**Cause.** Level 2 logs no time of an acceptance. Each master [estimates it in memory](r7-restore-1-future-epoch-below-level-3.md), and both events moved
the estimate past the new backup.

**Fix** for the clock. Backups are [ordered by log index alone](fast-clock-ends-backup-protection.md).

**What remains, and why.** A leader that loads a snapshot forgets the backup, now also without a future epoch. The frozen snapshot has the index and the time of the
backup, but neither of the acceptance. So "a backup under a fast clock, then the acceptance" and "the acceptance, then a backup" can leave the same snapshot.
Trusting the time loses data in the first history, so the leader waits in both.

**Rejected.** A local file with the index would not reach a master that fetches a snapshot, and would be absent after an acceptance by 0.2.0.

**Tests.** `NewBackupAtLevel2StillCountsWhenTheClockPassesTheRestoreEpoch` failed before the fix. `backup_at_level_2_unblocks_removal_after_a_master_restart` is the expected failure.
