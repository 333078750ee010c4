# A replica with other bytes and matching block checksums was served

**Found by** a model that reviewed 0.2.0; a model that tested the storage layer reproduced it (`known_salvage_bugs.py foreign`).

**How it showed.** With another cluster's file of the same name in place of one replica, 12 and 8 of 30 range reads returned wrong
bytes with exit status 0.

**Cause.** Only a read of a whole extent was compared with a CRC that the masters had committed.

**Fix.** Each read token carries the committed length and CRC of its chunk, and the CRC of its extent if there is one. Before it
serves a byte, the chunkserver combines the block checksums in its index and compares them. It remembers the prefix that has
matched, so a growing chunk costs only its new blocks. A mismatch is DataLoss and a finding. Clients need no change.

**What remains.** A replica that has also lost record headers and its index cannot yield the chunk's CRC. It is compared with the
extent's CRC if that is possible, and is otherwise served, because the partial copies of a chunk with a lost block look the same.
Closing that needs a cluster id in the replica format.

**Cost.** A token grows by about 20 bytes, and the first read of a replica after it is opened combines one checksum for each 64
KiB. Neither was timed. Masters and chunkservers must both run 0.3.0.

**Tests.** `ReplicaContentTest.RangeReadFailsIfEveryReplicaHasOtherContent` and `RangeReadsUseTheCorrectReplica` failed before the
fix. The script shows 0 of 30 wrong reads.
