# A compacted chunk is charged to no team

**Found by** a model that tested the system, as a lead. In the simulation, a team whose only file had been compacted was charged for no chunk.

**Cause.** Compaction allocates its chunks as the administrator. Their records, of 56 bytes each, count in the budget of the cluster but not in the team's share. From the code, bytes that the team later
deletes from such a chunk do not count toward its quota either, until the next compaction frees them.

**Status.** Open; no fix was built. A compacted chunk holds the ranges of several teams, so charging the team of its first range would charge that team for what the others delete. A fix needs one batch for
each team, and an owner in the allocation command. From the code, such batches have two costs of their own. The files of different teams alternate in the inode table, so a pass would either write a chunk
for nearly each file or keep a batch in memory for each team. While space is scarce, jobs follow the order of their source chunks, and a batch that waits for more ranges of its team would delay the release of those.

**Test.** `test_compacted_chunk_is_charged_to_its_team` is an expected failure.
