# An intact unlisted replica was deleted while the listed ones were unverified

**Found by** a model that followed up other testers' leads on real processes (`orphan_is_deleted_without_verification.py`).

**How it showed.** A server returned after `liveness.dead_replica_retention` with an intact replica. Two listed replicas had an
undetected bit flip in one block. The returned replica was deleted, the third server failed, and the file was unreadable.

**Cause.** The deleter asked only whether the chunk table showed three racks. That is a listing, not a read. Three kinds of pending
deletion of a live chunk reached it without a recent read: orphans from a disk's listing, the remains of a failed copy, and a trim
that was logged while the server was dead. The last had been verified, but up to any time before the deletion.

**Fix.** `ReleaseChecker` releases such a replica only after three listed ones have been read. The read is a trim that removes nothing,
so the scheduler paces it like any trim. A trim that was logged after the server's latest registration needs no second read. The rule
is in the leader, so it holds at every feature level.

**Rejected.** The finder suggested listing an orphan, so that it leaves through an ordinary trim. That changes what the log computes, so
it would protect only level 3, and it misses the trim that was logged days earlier.

**Cost.** Three paced reads of a chunk for each such deletion. Verifications are not logged, so a failover repeats those whose deletion
is still pending. These deletions wait while rebalancing is paused, as trims do; a model that tested the fix noticed that, and the manual now says so.

**Tests.** `ReplicaReleaseTest.ReturningReplicaRepairsUndetectedDamageOfAllListedOnes` failed before the fix.
`ReturningReplicaIsDeletedIfTheListedOnesAreIntact` checks that the space is still freed. The original script passes.
