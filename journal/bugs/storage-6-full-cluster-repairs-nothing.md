# A full cluster repaired no bit flip

**Found by** a model that tested the storage layer (`full_cluster_repairs_no_bit_flip.py`).

**How it showed.** After clients had filled the cluster, a 20 KiB chunk stayed at one good replica.

**Cause.** Repair used the clients' threshold for free space, also in place.

**Fix.** If no destination is writable, a repair in place, or the copy of a last replica, goes to a full disk on which the chunk
fits. It may use three quarters of the reserve, like compaction. Other copies still wait, so that a rack loss cannot use up the
space that compaction needs.

**A wrong guess.** The first version did not compare the chunk with the free space, and an existing test showed it choosing a disk
without any.

**Cost.** Last replicas can take the reserve from compaction.

**Tests.** `RepairFailureTest.FullClusterRepairsInPlace` failed before the fix. The script passes.
