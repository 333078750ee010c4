# Below level 3, an empty team exceeded its quota after a failover

**Found by** a model that tested [the chunks that are kept for an absent master](operator-15-survivor-loses-compacted-file.md).

**How it showed.** With the old leader down, a team that repeated `put` and `rm --purge` got no more chunks.

**Cause.** A regression of d03b62d. A new leader kept every removed chunk for the absent master, and kept chunks stay charged.

**Fix.** Each master records in memory which chunks were sources of a compaction, and the leader keeps only those. All chunks of a loaded snapshot count as sources.
Ending the charge instead would let one team fill the cluster. One upper bound of the ids does not work, because slots are reused, so there is one for each slot.

**Cost.** 4 bytes of memory for each chunk below level 3. Purged chunks that precede the leader's snapshot still keep their space and their charge.

**Test.** `PurgeAtLevel2WaitsOnlyForAMasterThatMayHaveMissedACompaction`, which now loads a snapshot, and also purges a later chunk.
