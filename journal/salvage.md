# Salvaging intact data

## Problem

Independent tests of 0.1.0 lost files whose bytes a running chunkserver could still read. Repair read only replicas that the
chunk table lists on disks that had not failed, and a copy was all or nothing.

## Replicas that the chunk table does not list

| Option | Result |
|---|---|
| List every found replica as damaged, as after a restore | Not built. A trim reads three other replicas first, so a 10 TB server that returns late would cost 30 TB of reads. It also changes what a log command does |
| Let the deleter list a replica again when its chunk is at risk | Not built. It polls, so a chunk stays lost for up to a minute, and it needs a new command |
| Treat pending deletions as sources | Chosen. Every trimmed or found replica already has one in the log, so a derived index by chunk suffices, and it works at feature level 1 |

The deleter counted a replica as good until its server was declared dead, and ignored racks. It now uses the assessment that
repair uses.

A failed disk is a source through a flag of its own. Marking it reachable would also have sent it deletions and seals, whose
failures make the whole server suspect.

## A block that is intact nowhere

A copy with gaps uses the existing file format: without an index, a reader scans the record headers, which may leave gaps. The
alternative, zeros under a deliberately wrong checksum, stores bytes that nobody wrote. The source reports where a damaged block
ends, because small files share a 64 KiB range: skipping to the next multiple of 64 KiB would give up their neighbours.

Wrong guess: that block checksums suffice for such a copy. Another cluster issues the same chunk ids, and the committed CRC
cannot be computed over a gap. In `NeverServesAShortFoundReplicaWithOtherContent` a short foreign file was spread to three racks
and a read returned its bytes. An unlisted source must therefore prove, from its stored checksums, that it is the committed
chunk. The price is that a truncated unlisted replica contributes only to a complete copy.

A replica with gaps is listed as damaged, not under a new state. The leader therefore cannot tell it from one that is mostly
destroyed. A new state would fix that, but needs up to three more copies of each such chunk, because an existing file is never
overwritten with gaps.

## Moved and cloned disks

Omitting only the contested disk from a registration resolves an exchange in two rounds with the commands of 0.1.0. The first
version left a clone omitted for good. That gave up a last replica on the clone, and on an original that returns after its stale
clone has taken over. A new id turns both into an ordinary disk with unlisted replicas.

After a change of rack, three good replicas can share two racks. Marking the moved ones as damaged in the registration would make
that command's work proportional to the disk. A logged flag instead makes each new leader walk the disk once.

## A flipped bit in `identity`

A new id would copy the whole disk again, so start-up first tries each single-bit change against the CRC32C. A new id is the
fallback. An `identity` file that keeps returning an I/O error still disables its disk until an operator removes it, because a
transient error must not give a disk a second id.

## A full cluster

Compaction needed a placement on disks that accept clients' chunks, so a full cluster could not free space. It now uses the
reserve. Jobs follow the order of the files, not of the chunks, so the reserve can still run out before a chunk is empty if the
live files of every chunk are far apart in that order.
