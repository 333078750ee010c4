# Compaction used up the reserve without freeing a chunk

**Found by** a model that reviewed 0.2.0; a model that tested the storage layer reproduced it (`known_salvage_bugs.py reserve`).

**How it showed.** After five of eight interleaved logs were purged from a full cluster, it stayed 99% full with 35% of live data.

**Cause.** Compaction rewrote one file after another. Every chunk held extents of three files, so none was freed before two whole
files had been copied.

**Fix.** While the cluster is full, or has less free than unreferenced space, a pass collects up to 65,536 extents of sparse chunks
and rewrites them by source chunk, the least referenced first. It omits chunks that it cannot empty, and ends at the first job that
finds no space.

**Two faults of the first version.** It also regrouped the small extents of fully referenced chunks, which then never merged and were
copied in every pass; a model that reviewed the change found that (`full_cluster_compaction_never_ends.py`). And it used the new order
only while no rack was writable. As soon as a few chunks were freed, the order of the files took all the space again, and the test
failed for 5 of 24 other seeds.

**Cost.** Small extents are not merged while the cluster is full.

**Tests.** `SparseClusterTest.CompactionOfAFullClusterFreesChunksThatSeveralFilesShare` failed before the fix. The script passes.
`FullClusterDoesNotRewriteFullyReferencedChunks` covers the first fault.
