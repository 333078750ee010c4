# The chunks of a lost history were never deleted (partly open)

**Found by** a model that compared the manual with the promises (N73).

**How it showed.** Everything that was written after the restored backup kept its space for good.

**Cause.** The log refused to delete an unknown chunk of an earlier epoch, because a later backup might need it.

**Fix.** From level 5 on it accepts that. The leader proposes it in its periodic comparison of a disk, once a new backup has finished and `trash.lifetime` has passed since the acceptance.
Either condition ends the promise for earlier backups. Both are required, because a scheduled backup can run before the operator has noticed a wrong choice, and because a clock alone must not cause a deletion.

**Remains.** [Expired trash](restored-expired-trash.md) still returns without data. Holding its chunks for the backup would add a day to three of trash. Purging such entries needs a search from lost chunks to entries, which can be directories with intact files. Neither was built.

**Tests.** `LostHistoryTest`, and the expected failure `test_cluster_is_healthy_after_the_restore_of_expired_trash`.
