# Repair in place replaced the last intact copy with an unread file

**Found by** a model that tested the storage layer (`repair_in_place_destroys_last_copy.py`).

**How it showed.** A disk flipped a bit in each write, and had flipped one in the index of a chunk's last replica. Repair rewrote
that replica, removed the original, and the file was lost.

**Cause.** The new file was checked against checksums that were computed in memory. Compaction likewise never read the third
replica of a new chunk before it released the old chunk.

**Fix.** The store refuses to replace a file with an unread copy. The job then opens the copy as the next process would, reads it,
and installs it only if its data, headers and index are intact and yield the committed CRC. Compaction verifies its last replica
before it commits. A copy to a disk without a file is not read back: it removes nothing, and a later trim verifies it.

**A failed attempt.** The first version charged the read to the repair share of the disk. The timed test of 1,000 corruptions then
failed, with 24.0 s for a bound of 23.4 s. In one simultaneous run of the three builds on a loaded machine, 0.2.0 took 19.0 s,
that version 22.8 s and the final one 18.5 s.

**Cost.** One more read of each replica that is repaired in place, and of one replica of each compacted chunk. Like the
verification before a trim, these reads are scheduled as scrubs, so they come on top of the 25% that copies may take, and yield to
clients. Such a task has a longer timeout. They were [later moved into the share](K18-repair-exceeds-disk-cap.md).

**Tests.** `CorruptingDiskTest.RepairInPlaceKeepsTheOldFile` and
`ReplicaContentTest.CompactionKeepsTheOldChunkIfADiskDamagesANewReplica` failed before the fix. The script and its control pass.
