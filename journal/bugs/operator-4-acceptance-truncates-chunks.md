# Accepting an older backup truncated chunks that the latest one needs

**Found by** a model that tested the operator's procedures (`accept_restore_truncates_later_data.py`).

**How it showed.** After an older backup had been accepted by mistake, a file of the latest one was on no disk.

**Cause.** The acceptance seals open chunks at their restored length. A longer open replica was cut, and a longer sealed one counted as
damaged and was rewritten.

**Fix.** The leader marks its requests for chunks of earlier epochs. For those, a longer replica with the right prefix is intact, and a seal
or a repair in place keeps its intact later bytes. Repair now prefers the disk of a damaged replica to that of a missing one.

**Rejected and wrong guesses.** The first version lacked that preference. When all three replicas had moved, repair rebuilt the prefix on
the original disks and trimmed the longer files, which the test of operator-1 showed.

The preference alone still let a move trim the last longer file, so a trim now leaves such a file on its disk, like the other replicas of
a lost history; see `MoveAfterAnAcceptanceLeavesTheReplicasWithLaterBytes`.

**Second fix.** A copy to another disk holds only the accepted length, and a chunk of the lost history is not copied at all, so `drain`
called three disks safe to remove that held the only bytes of the latest backup. `drain` and `remove-server` now list a running disk, and
refuse while it has such a replica. They stop doing so at the next finished backup, or after `trash.lifetime`, since the promise covers only
the latest backup within that time. A first design waited for the lifetime alone, which would have blocked every drain for three days after
an ordinary restore. `ServerWithChunksOfALaterBackupIsRemovableOnlyAfterANewBackup` and
`DrainWaitsForALaterBackupOnlyForTheLifetimeOfTheTrash` fail without it. `MoveAfterAnAcceptanceLeavesTheReplicasWithLaterBytes` asserted the false
report, and now requires that the listed bytes have moved and that the drain names the backup.

A model that tested this fix found that `remove-server` of a stopped server then failed with an error that named no remedy. It now names the backup.

**What remains, and why.** Those bytes are not repaired when a disk fails. The accepted state has neither their length nor their CRC, so a copy
could only trust the replica itself, and the slot of a lost chunk's id can belong to a new chunk.

**Unfinished attempt.** That does not rule out a fix. In a prototype, the leader listed all disks before each compaction pass, found the length of open replicas by
probing, copied the longest replica of each such chunk with `ChunkAssembler` to the racks without one, and sealed it with the CRC of the copied bytes. With a pass every
200 ms and 5 s between three disk replacements, the later backup restored a new file and one that had grown, in one checked run each. The expected-failure test still failed;
it waits only for a healthy cluster, and no report counts these chunks.

The prototype was not merged. It read one page of each disk, held all those replicas in the leader's memory, repeated the listing in every pass and took any failed probe for the end
of a replica. A complete fix also has to count these chunks in `status` and `wait-healthy`, discard interrupted copies, and replace the shorter replica that ordinary repair may have put on
the destination first. [A second attempt](../retained-chunks.md) worked, but tripled cold data.

**Cost.** The digest of a disk with a longer replica differs from the masters', so its periodic audit lists the disk.

**Test.** `RestoreDataTest.AcceptingAnOlderBackupKeepsTheBytesOfALaterOne` failed before the fix.
