# A second recovery leaked the chunks that were purged since the first

**Found by** a model that tested the fixes of backup and restore.

**How it showed.** After a recovery, a purge, a second recovery and a new backup, all replicas of the purged file stayed, and `status` did not count them.

**Cause.** An acceptance dropped all pending deletions, and reconciliation never deletes an unknown chunk of an earlier epoch. Since deletions of older chunks
wait for a new backup, they can be pending for `trash.lifetime` instead of `gc.deletion_delay`.

**Fix.** At level 3, an acceptance keeps the deletions of removed chunks that were scheduled before the freeze. No later state of that history has such a chunk.
A backup of another history can, so the deletions [wait for a new backup](t8-operator-1-purge-destroys-file-of-later-backup.md), like those of a purge after the acceptance.

**Rejected.** Keeping the deletions of the freeze too would endanger [the uploads that the lost history has published](operator-10-sessions-survive-restore.md).
Their chunks stay, like those that were written after the restored state. Keeping the charges would refuse a team's writes for replicas that the lost history has deleted.

**Cost.** One field in the snapshot header of a frozen cluster at level 3. `status` counts these deletions until the next backup, even if their files are gone.
Levels 1 and 2 still drop them, because 0.2.0 must compute the same state.

**Tests.** `RestoreDataTest.PurgeBetweenTwoRecoveriesFreesItsReplicasAfterANewBackup` failed before the fix. The two `ClusterStateTest.Acceptance` cases cover what is dropped.
