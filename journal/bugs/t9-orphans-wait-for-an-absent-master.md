# Orphans keep their space while a former leader is down

**Found by** a model that tested the fixes, from the code, and reproduced in the simulator.

**How it shows.** A replica of a purged chunk, whose deletion as an orphan is pending at a failover, stays until the absent master returns or is replaced.
The deletion of a failed repair's copy is scheduled in the same way.

**Cause.** Such a deletion has the length zero, like that of a chunk without committed bytes, which [an unchosen commit may need](t9-operator-1-recovery-applies-an-unchosen-compaction.md).
The state does not distinguish them. No fix was tried.

**Test.** `test_orphan_is_deleted_while_a_master_is_down` is an expected failure.

**Fixed in 0.4.0** by a [change of design](../uncommitted-suffix.md).
