# Compaction used up the reserve without freeing a chunk

**Found by** a model that reviewed 0.2.0; a model that tested the storage layer reproduced it (`known_salvage_bugs.py reserve`).

**How it showed.** After five of eight interleaved logs were purged from a full cluster, it stayed 99% full with 35% of live data.

**Cause.** Compaction rewrote one file after another. Every chunk held extents of three files, so none was freed before two whole
files had been copied.

**Fix.** In a full cluster, a pass collects up to 65,536 extents and rewrites them by source chunk, the least referenced first. It
omits chunks that it cannot empty. A pass during which the cluster becomes full starts no further ranges.

**Cost.** Small extents are not merged while the cluster is full.

**Tests.** `RepairFailureTest.CompactionOfAFullClusterFreesChunksThatSeveralFilesShare` failed before the fix. The script passes.
