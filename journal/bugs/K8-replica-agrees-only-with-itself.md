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

**A third fix, withdrawn.** Chunks that were allocated below level 3 keep their ids. I served their files only after a match with the CRC of the chunk or of the extent, and
gave their partial copies the checksums of the lost blocks, so that those could match. A model that tested this found three ways in which ordinary faults then made intact data unreadable for good:
the partial copies of 0.2.0 (`upgrade_makes_partial_copies_unreadable.py`), a repair that replaced the only matching file (`copy_loses_checksums_of_replica.py`), and one zeroed
sector in the last replica of an open chunk (`bad_sector_hides_open_chunk.py`). I had foreseen the first, and accepted it wrongly. Recognizing partial copies by their layout fixed that one,
but the third has no fix: [no rule](K5-salvage-ignores-sources.md) can serve the cluster's own damaged file and refuse the same file of another. Those faults are far likelier than an
operator's copy of a damaged file from another cluster.

**A fourth fix, replaced.** A read token of such a chunk listed the reachable disks with a good replica, and a file that could not be compared was refused while another
disk was listed. While no other replica was good, the file was served on trust, which could return another cluster's bytes.

**The fifth fix.** Only the operator knows whether a disk can hold files of another cluster, so `repair.trust_legacy_replicas` asks. By default, reads and compaction refuse
such a file, and the error names the setting. Repair still keeps and spreads its intact blocks, so the three faults above cost a restart of the masters instead of data. With the setting, an old id
counts like a random one everywhere, which also salvages a truncated file on an unexpected disk. The token says "trusted", not "refuse", so a token of an older master is safe.

**What remains.** At level 3, a foreign file of the same slot has the same id with a probability of 2^-23.

**Cost.** A token grows by about 20 bytes, and the first read of a replica after it is opened combines one checksum for each 64
KiB. Neither was timed. Masters and chunkservers must both run 0.3.0.

**Tests.** `ReplicaContentTest.RangeReadFailsIfEveryReplicaHasOtherContent` and `RangeReadsUseTheCorrectReplica` failed before the
fix. The script shows 0 of 30 wrong reads. `test_range_read_refuses_a_damaged_file_of_another_cluster` was an expected failure before the second fix, and its variant in `test_legacy_replicas.py` before the fifth.
`SalvageTest.ShortReplicaWithOtherContentIsNotServedBesideAGoodOne` and `ServesThePrefixOfATruncatedLastReplicaAtLevel2` cover both sides of the last rule.
