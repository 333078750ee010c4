# A compacted chunk is charged to no team

**Found by** a model that tested the system, as a lead. In the simulation, a team whose only file had been compacted was charged for no chunk.

**Cause.** Compaction allocates its chunks as the administrator. Their records, of 56 bytes each, count in the budget of the cluster but not in the team's share. From the code, bytes that the team later
deletes from such a chunk do not count toward its quota either, until the next compaction frees them.

**Open after two attempts.** A compacted chunk holds the ranges of several teams, so charging the team of its first range would charge that team for what the others delete. Two prototypes ran in the simulation:

| Prototype | Result |
|---|---|
| One batch for each owner of the source chunks, who also owns the new chunk | The test's scenario passed. But after a file had moved to another team and been compacted, its former team was charged for the 150,000 bytes that were then cut from it, without an end. The small files of 100 teams took 100 chunks instead of one |
| One batch for each team of the files, modelled by giving each file its own batch | The tests of full clusters passed. But `JobReplacesASourceThatItsPeersCannotReach` failed: beside one isolated chunkserver, its 100 files were no longer compacted in time |

Both were withdrawn, since a wrong charge or a stalled compaction is worse than a missing charge. The second depends on a fix for the delay that an isolated chunkserver adds to each job.

**Test.** `test_compacted_chunk_is_charged_to_its_team` is an expected failure.
