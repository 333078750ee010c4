# Shared extents keep unaffected files in a damaged chunk

**Found by** a model that tested the core. After one block was lost in all replicas, `fsck` kept reporting another, readable file of that chunk as lost
if the directory had a snapshot, or if a third file of the chunk had been concatenated.

**Cause.** Compaction rewrites shared extents only if all copies fit into the space of their chunk. The planner applied that limit to damaged chunks too.

**Fix.** For a damaged chunk, the copies may instead take a budget of 1% of the writable space in each pass.

**Test.** `SharedExtentsLeaveADamagedChunk`.

**Cost.** Each sharing file gets its own copy. Dropping the limit was rejected: these jobs may use the disks' reserves, so thousands of snapshots could fill a cluster.
Extents whose copies exceed the budget stay in the chunk, where they remain readable.
The chunk stays lost for `wait-healthy`: `test_widely_shared_extent_leaves_a_damaged_chunk` is an expected failure.

**The cause of the wrong report was in `fsck`,** which took a damaged replica for unreadable as a whole. It now reads the damaged replicas of a range before it calls that
range lost, so its answer no longer depends on compaction.

**Failed attempt.** Comparing each copy with the budget, instead of all copies, passes that test. But each pass has a new budget, so the total is not limited.
With 200 snapshots of a 768 KiB file, whose copies need 151 MiB, the space for files fell steadily from 127 to 100 MiB in 40 s, and the chunk was still lost.
