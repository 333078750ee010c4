# A replica with other bytes and matching block checksums was served

**Found by** a model that reviewed 0.2.0; a model that tested the storage layer reproduced it (`known_salvage_bugs.py foreign`).

**How it showed.** With another cluster's file of the same name in place of one replica, 12 and 8 of 30 range reads returned wrong
bytes with exit status 0.

**Cause.** Only a read of a whole extent was compared with a CRC that the masters had committed.

**Fix.** Each read token carries the committed length and CRC of its chunk, and the CRC of its extent if there is one. Before it
serves a byte, the chunkserver combines the block checksums in its index and compares them. It remembers the prefix that has
matched, so a growing chunk costs only its new blocks. A mismatch is DataLoss and a finding. Clients need no change.

**A second fix.** A replica that has also lost record headers and its index cannot yield the chunk's CRC. It was served, because the
partial copies of a chunk with a lost block look the same. A cluster id in each header would have changed the replica format. But each
header already has the chunk id, whose generation always started at 1. At feature level 3 it starts at one of 2^23 values, derived from the
history id and the time of the command, and is drawn again in each epoch. Another cluster's file then has another name, and no valid header.

**A third fix.** Chunks that were allocated below level 3 keep their ids, so a chunkserver now serves their files only after a match with the CRC
of the chunk or of the extent. A partial copy had gaps and could never match. For such a chunk it now stores each lost block as a damaged record with the
checksum that a source still has, which 0.2.0 reads as ordinary damage. A further repair attempt rewrites a copy with gaps that way.

I rejected two other proofs of origin without building them. A mark in the file changes the format. Checksums computed so that they yield the committed CRC
would give wrong CRCs for ranges within the gaps.

The price is that a file of such a chunk that has lost checksums is not served, even if it is the cluster's own. It is still kept, copied to three racks and used
for a complete copy. [No rule can serve it](K5-salvage-ignores-sources.md) and refuse the foreign file. Its lost blocks now also take space in a partial copy.

**A regression of the third fix.** A model that tested it found that the partial copies of 0.2.0 served nothing after an upgrade, once their original was gone
(`upgrade_makes_partial_copies_unreadable.py`). I had foreseen that and accepted it, wrongly: that is stored data of a release, and it is the likelier case. Such a copy is
recognizable, because its records are adjacent and a hole of one byte follows them, which damage does not produce. It is served again. A new copy without the checksums gets that hole only if all its
sources were verified or were such copies, and never replaces a served file otherwise. See `PartialCopyTest.CopyOfAnEarlierReleaseIsServedAndSoIsItsCopy`.

**What remains.** Another cluster's partial copy with gaps is therefore served too, if it is put in place of a replica; nothing distinguishes the two. At level 3, a foreign file of the same slot has the same id with a probability of 2^-23. Masters or chunkservers of earlier releases check nothing.

**Cost.** A token grows by about 20 bytes, and the first read of a replica after it is opened combines one checksum for each 64
KiB. Neither was timed. Masters and chunkservers must both run 0.3.0.

**Tests.** `ReplicaContentTest.RangeReadFailsIfEveryReplicaHasOtherContent` and `RangeReadsUseTheCorrectReplica` failed before the
fix. The script shows 0 of 30 wrong reads. `test_range_read_refuses_a_damaged_file_of_another_cluster` was an expected failure before the second fix,
and its variant at level 2 before the third. `SalvageTest.NeverServesShortListedReplicasWithOtherContent`, `PartialCopyAtLevelTest` and
`PartialCopyTest.CopyWithAGapIsServedOnceItHasTheChecksumsOfTheLostBlocks` fail without a part of the third too. On real processes at level 2, both this
release and 0.2.0 served the intact blocks from the new partial copies alone, and refused the lost one.
