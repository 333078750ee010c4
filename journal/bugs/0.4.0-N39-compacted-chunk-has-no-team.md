# A chunk that compaction wrote was charged to no team (N39)

**Found by** a model that reviewed the quotas of an earlier release. Such a chunk counted toward no metadata share, and bytes that were deleted from it toward no quota.

**Cause.** The leader allocates the chunk as the administrator, and one job mixed the files of all teams.

**Fix.** A job has the files of one team. From feature level 5 on, its commit makes that team the owner of the chunk.

**Options.** The owner of the source chunk would charge a team for the file of a grantee that begins with one of its extents.

**Test.** `ChargesEachTeamForTheChunkOfItsFiles` in `compaction_test.cc`.

**Cost.** Each pass ends with one partly filled chunk for each team, instead of one in all. Chunks that were compacted earlier stay with the administrator.
