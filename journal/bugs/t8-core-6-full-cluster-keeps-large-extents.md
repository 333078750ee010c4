# A full cluster does not compact large extents (open)

**Found by** a model that tested the core (`full_cluster_keeps_large_extents.py`).

**How it showed.** With chunks of 4 MiB and a reserve of 1 MiB, writes kept failing after all large files were truncated to 40%.

**Cause.** A chunk is freed only when all its referenced bytes have been copied, and compaction may use only half of the reserve.

**Failed attempt.** `CompactionOrder` divided long extents. The script still failed: 1.6 MiB does not fit in 1 MiB, in any number of parts.
A fix needs a reserve that grows with `chunk.size`, or partial deletion of replicas.

**Test.** `test_full_cluster_compacts_an_extent_larger_than_the_reserve` is an expected failure.
