# In three racks, a last replica waited for the whole dead timeout

**Found by** a model that tested the core in the last round (`last_replica_waits_in_three_racks.py`).

**How it showed.** With two servers of a chunk down, the first copy followed after 60 s instead of 12 s.

**Cause.** The racks of the overdue replicas were excluded as destinations, and there was no other.

**Fix.** If no other rack is writable, a last replica goes to the rack of an overdue one.

**Cost.** One copy that is trimmed again if the servers return.

**Tests.** `RepairFailureTest.LastReplicaIsCopiedToTheRackOfAnOverdueOne` failed before the fix. The script passes.
