# After a restart of the leader, a team was charged for freed chunks

**Found by** a model that tested the clients (`freed_quota_is_charged_after_master_restart.py`), and by one that tested the operator's tools (`dead_server_keeps_a_purge_charged.py`).

**How it showed.** A chunkserver was down while the other replicas of purged chunks were deleted. After the leader had restarted from a snapshot, the team could not write, although it had one byte of files.

**Cause.** Loading a snapshot [charged](K31-pending-deletions.md) every chunk with a pending deletion, although the first completed deletion ends the charge. The last one may never complete.

**Fix.** A loaded chunk is charged only while at least three of its deletions are pending. The snapshot is unchanged.

**Test.** `QuotaChargeTest.PurgedChunksCountUntilOneReplicaIsDeleted` now loads the state after one deletion too, which failed before the fix.

**Cost.** A chunk that had fewer than three listed replicas when it was purged is not charged after a restart.
