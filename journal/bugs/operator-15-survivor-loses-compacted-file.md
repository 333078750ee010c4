# Compaction freed chunks that a stopped master referenced

**Found by** a model that tested the operator's procedures (`recover_loses_compacted_file.py`).

**How it showed.** `recover` from a master that had been down lost a file that nobody had changed.

**Cause.** The source chunks of a compaction were held only for backups.

**Fix.** From feature level 3 on they are also held until every member has stored the compaction, or for `trash.lifetime`. The manual now
prefers a backup that is newer than all survivors.

**Rejected and wrong guesses.** Delaying all deletions while a master is down needs no feature level, but then no purge would free space
during the loss of a rack.

**Older levels.** Their log cannot hold the chunks, so the leader now postpones compaction while a master is behind, except for damaged chunks
at level 1, where nothing else saves their intact files. At level 2 they were exempt at first too
(`SalvageTest.FileLeavesADamagedChunkAtLevel2OnlyWhileNoMasterIsBehind` failed). Those, and a compaction in the second before the failure is noticed, remained exposed. No compaction at all below level 3 would close that too, but a
cluster can stay there for weeks, and would reclaim no space. `CompactionAtLevel2WaitsForAMasterThatIsDown` fails without this.

**Cost.** While a master is down, compaction frees no space; [the time limit was removed](member-holds-expire.md).

**Test.** `RestoreDataTest.CompactionKeepsTheChunksOfAMasterThatIsDown` failed before the fix.

**Second fix,** for those two cases. Below level 3, the leader deletes no removed chunk while a master may lack a compaction that precedes the removal. Each master keeps
an upper bound of the last compaction's index in memory. This narrows the rejected option: a purge frees space if the leader has seen the absent master store that index.
`test_survivor_at_level_1_keeps_a_file_that_left_a_damaged_chunk` failed before it. A leader of an earlier release still deletes the chunks.

**Its cost.** A new leader does not know what an absent master has stored. Below level 3 it then frees no removed chunk until that master returns or is replaced, and those chunks count against their teams' overhead limits.
