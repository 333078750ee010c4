# Compaction took the reserve that repair needs, and freed nothing

**Found by** a model that tested the core (`held_compaction_uses_up_reserve.py`).

**How it showed.** In a full cluster with a master down, or after a backup, free space fell to a quarter of the reserve and stayed there. A bit
flip was then not repaired.

**Cause.** Compaction could go as deep into the reserve as urgent repair, on the assumption that it frees its source chunks at once. Backups hold
them, and since [operator-15](operator-15-survivor-loses-compacted-file.md) so does a master that is down.

**Fix.** A chunkserver gives compaction only half of the reserve, and the leader fills a batch to 40% of the free space. A single extent may still
take half. With a limit of 25% for both, a full cluster skipped larger extents and stayed full, which
`FullClusterAcceptsWritesAfterAPurgeThatLeavesEveryChunkInUse` and a model that tested the change both showed.

The same model showed that with 50 to 83% of the reserve left, no batch fitted. The leader now halves its batches after a pass in which none did;
see `CompactionProceedsWithAPartOfTheReserve`. Reporting the reserve in each heartbeat would be exact, and was not built.

A later variant of the script showed that the copies also filled a cluster that was still writable. Compaction now waits for a master that is
behind while space is scarce; see `CompactionDoesNotEndWritesWhileAMasterIsDown`.

The holds of a backup did the same until the next backup, as in 0.2.0. Heartbeats now name the free space at which a disk is full, and between two backups the copies get a third of the space above it.
Stopping them altogether was rejected: the cluster would fill with unreferenced bytes, and could then rewrite only half a reserve for each backup. A new leader starts that count again, so it
can take a third of the rest. See `CompactionBackupTest`, which replaces an expected failure; the script keeps 59 MiB free, where it fell to 30.

**Rejected.** No use of the reserve while sources would be held. With daily backups they always are, so a full cluster would never compact.

**Cost.** With holds, a full cluster rewrites less between two backups. A disk with less than half of its reserve takes no compaction.

**Test.** `SparseClusterTest.CompactionWhoseSourcesAreHeldLeavesHalfOfTheReserve` fails without the fix. Both variants of the script pass.
