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
(`SalvageTest.FileLeavesADamagedChunkAtLevel2OnlyWhileNoMasterIsBehind` failed). Those, and a compaction in the second before the failure is noticed, remain exposed. No compaction at all below level 3 would close that too, but a
cluster can stay there for weeks, and would reclaim no space. `CompactionAtLevel2WaitsForAMasterThatIsDown` fails without this.

**Cost.** While a master is down, compaction frees no space; [the time limit was removed](member-holds-expire.md).

**Test.** `RestoreDataTest.CompactionKeepsTheChunksOfAMasterThatIsDown` failed before the fix.
