# A repair without a destination stopped the work that would free space

**Found by** a model that tested the core (`restore_of_cold_data_stops_writes.py`). No release has it.

**How it showed.** After the restore of a cluster that was 85% full, repair gave reduced cold chunks three copies until all disks were full. The next backup should have ended that, but no reduction started, and all writes stayed refused.

**Cause.** The scheduler recorded the demand of a repair for its source before it looked for a destination. Reductions and compactions yield to that demand.

**Fix.** Only a copy that has a destination, or whose source is busy, has a demand.

**Test.** `RepairSchedulerTest.RepairWithoutADestinationDemandsNothing` failed before the fix, as did the script, which now passes. Compaction in a full simulated cluster of eight servers did not stall, probably because all its
blocked copies are examined in one pass of four, and a demand lasts for two.
