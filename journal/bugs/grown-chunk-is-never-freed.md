# A chunk that grew after the restored state was never freed

**Found by** a model that compared the manual with the promises.

**How it showed.** Its files were purged before the next backup, and its three replicas stayed on the disks after that backup too.

**Cause.** The deletion [spares a longer replica](t3-operator-5-freed-chunk-loses-later-bytes.md), but the disk reports success, so the leader ended it.
No listing schedules a freed chunk of an earlier epoch again.

**Fix.** Such a deletion stays pending while the disk lists a file. After the next backup or `trash.lifetime` it is sent without the limit, which is
the request that a purge at that time already sent. A further restore cancels all pending deletions.

**Cost.** Until then the leader repeats the request and a listing, and the chunk counts as a pending deletion, also for its team's quota.

**Limit.** A longer file that a move has left behind is no listed replica, and stays like the other chunks of the lost history.

**Tests.** `test_new_backup_frees_a_purged_chunk_that_grew_after_the_restored_state` failed before the fix. Its predecessor waited for zero pending
deletions before the backup, which was the cause. `RestoreDataTest.PurgeAfterAnAcceptanceLeavesTheReplicasWithLaterBytes` shows that nothing is deleted early.
