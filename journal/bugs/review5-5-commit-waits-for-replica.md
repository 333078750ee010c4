# A commit without a receipt waited for an unreachable replica

**Found.** A model that reviewed the fixes of the gateway cut the leader off from one chunkserver. Puts of a 0.2.0 gateway took over 4 s
(`old_client_waits_for_unreachable_replica.py`).

**Cause.** The leader asked the replicas in turn.

**Fix.** It asks all at once, and the first confirmation suffices.

**Test.** `FaultyClientTest.CommitWithoutReceiptDoesNotWaitForASilentReplica`.

**Cost and limits.** Three small requests for each such commit instead of one.
