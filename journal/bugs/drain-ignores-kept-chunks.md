# Below level 3, drain and repair ignored the chunks that are kept for an absent master

**Found by** a model that tested [the chunks that are kept for an absent master](operator-15-survivor-loses-compacted-file.md).

**How it showed.** Their three servers were each "safe to remove", and `recover` from that master then had lost a file.

**Cause.** These chunks have left the chunk table and exist only as pending deletions, which the drain skipped.

**Fix.** `drain` and `remove-server` count them, and name the remedy.

**Cost.** They wait until that master has caught up or is replaced.

**Still open.** The chunks are not repaired, although the manual said so. A repair needs the chunk's record, and the logs of levels 1 and 2, which are frozen, remove it.

**Tests.** `DrainAtLevel2WaitsForAMasterThatMissedACompaction`. `test_chunk_that_is_kept_for_a_master_at_level_1_is_repaired` is the expected failure.
