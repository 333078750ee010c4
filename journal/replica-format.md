# Replica format

## Problem

An append must be durable with its checksums after one sync, must never rewrite acknowledged
sectors, and should go from the receive buffer to the device without a copy. Start-up with 37,000
replicas must not read them, and one damaged piece of metadata must not lose a replica.

## Options

Median time of a durable 64 KiB append, from a Python loop of `pwrite` and `fdatasync`, 500 appends,
three alternating runs. The machine is a shared 32-core VM with a virtio disk and ext4 without a
journal, so size changes are cheaper here than on a usual file system.

| Layout | ms | Assessment |
|---|---|---|
| Header and data in one direct write (chosen) | 0.17, 0.18, 0.17 | |
| Raw data file and a checksum file | 0.38, 0.33, 0.37 | Two syncs; an unaligned append rewrites an acknowledged sector |
| Chosen layout, buffered | 0.26, 0.30, 0.32 | A copy; after a failed sync the cache returns bytes that the device lacks |
| Chosen layout after `fallocate` | 0.17, 0.18, 0.20 | No gain, so appends do not preallocate |
| Chosen layout with `O_DSYNC` | 0.23, 0.18, 0.18 | No gain in the system call; would save one thread handoff |
| Overwriting a reused file | 0.11, 0.11, 0.12 | Fastest, but needs a pool of written files and keeps deleted data on the disk |

Not built: one log for all replicas of a disk. It would turn concurrent streams into sequential
writes on a spinning disk, but needs compaction and an index whose loss affects every replica.

## Overwriting instead of extending

A sync after an extending write also writes the inode, and with a journal commits a transaction. The
same loop with 300 appends, on a busier machine; each cell has the median in µs of three alternating
runs. The journaled ext4 is a loop device on the same disk, whose third round hit a slow period.

| Layout | 8 KiB record | 68 KiB record | 8 KiB, journaled | 68 KiB, journaled |
|---|---|---|---|---|
| Append | 759, 442, 331 | 441, 407, 382 | 2022, 1911, 1696 | 2522, 1530, 1653 |
| Append with `RWF_DSYNC` | 460, 545, 409 | 393, 546, 378 | 1700, 3320, 1830 | 2205, 1968, 2287 |
| After `fallocate` | 354, 333, 421 | 403, 454, 396 | 1624, 1427, 2064 | 1927, 1869, 2367 |
| Overwrite | 244, 204, 230 | 222, 256, 235 | 549, 507, 658 | 574, 704, 3894 |
| Write 256 KiB of zeros ahead | 282, 182, 221 | 339, 305, 312 | 527, 775, 1000 | 812, 1334, 4048 |
| Write 1 MiB of zeros ahead | 218, 240, 227 | 316, 231, 258 | 600, 474, 676 | 706, 621, 4002 |

`fallocate` does not help, because its extents are unwritten and each write converts one. **Zeros
ahead, up to 512 KiB, were chosen.** They need no pool and expose no old data. They double the bytes
that small appends write, and the append that carries them is slower.

The product was measured with `rackfs bench stream` on six servers and one disk. Commit ad884bd has
the alternatives, and the next commit reverts it. The machine and its disk were shared, at load
averages of 60 to 170, so only large differences mean anything. Runs alternate.

| Measure | Appending | Zeros ahead | That, with `RWF_DSYNC` |
|---|---|---|---|
| 64 KiB append p50, ms, series 1 | 8.32, 6.87, 6.42 | 5.83, 6.76, 5.82 | 5.24, 11.93, 5.66 |
| Series 2 | 4.22, 4.50, 5.77 | 4.38, 3.73, 4.62 | 4.65, 3.15, 5.72 |
| Series 3 | 2.36, 2.42, 2.19 | 2.35, 2.70, 1.84 | |
| 4 KiB files per s, one sync per file | 2383, 3975, 3491 | 5024, 4971, 4476 | |
| 4 KiB files per s, after clients began to share frames | 3491, 3098, 3431 | 3958, 2629, 4208 | |

The expected gain of 0.1 to 0.2 ms per append is below this noise. `RWF_DSYNC` gains nothing on this
device, which has no FUA, so the separate sync stays. In a profile of the servers during appends, task
switches have 21% of the samples, the write 16%, the sync 12%, `epoll_wait` 11%, socket calls 14% and
CRCs 1%. What remains per replica is a write and a flush, with two thread handoffs and two interrupts.

## Small chunks and reuse of files

The frame that fills a chunk now carries the index, so the seal is a rename and a shared directory
sync. The alternative renames a file from a pool of written files instead of creating one. Its old
headers name another chunk, so they are invalid, and the seal truncates what was not overwritten. The
pool was filled at start-up, which is its best case. MB/s of 16 writers, 256 MiB in all:

| Design | Series 1 | Series 2 |
|---|---|---|
| 256 MiB chunks | 566, 540, 552 | 598, 488, 539, 513 |
| 1 MiB chunks, index at the seal | 485, 485, 476 | 476, 525, 421, 500 |
| Index with the last frame, written and synced in one operation | 422, 339, 427 | 473, 463, 481, 490 |
| Index with the last frame, separate sync (chosen) | | 549, 543, 460, 503 |
| One operation, and reused files | 492, 623, 649 | |

I expected the combined operation to save a handoff. It lost, probably because it holds one of the
disk's few bulk slots during the sync. The shared disk limited all of these runs, which flatters the
ratio to 256 MiB chunks.

**Reuse was fastest for 1 MiB chunks and was still rejected.** A pool fills only by deletions, and an
archive mostly grows; filling it with zeros writes every byte twice. It also keeps one team's deleted
data on the disk, inside another team's open replica, and hides that space from the free-space figures.
Reuse with 256 MiB chunks was not measured.

## Checksum block size

The same commit and conditions. A 4 KiB read fetches and verifies one block. Frame sizes are in
`replication-topology.md`.

| Measure | 64 KiB (chosen) | 16 KiB | 8 KiB |
|---|---|---|---|
| 4 KiB range read p50, ms, series 1 | 1.15, 1.17, 1.55 | 1.12, 1.03, 2.84 | 1.25, 0.96, 1.56 |
| Series 2 | 1.22, 0.84, 1.21 | | 1.43, 2.61, 2.22 |
| Series 3 | 0.68, 0.80, 0.61 | | 0.65, 0.71, 1.79 |
| 4 KiB files read, 1,000 per s, series 1 | 12.7, 16.9, 18.4 | 19.9, 26.9, 12.9 | 27.9, 18.9, 23.0 |
| Series 3 | 27.3, 12.6, 20.5 | | 25.2, 21.0, 7.4 |
| tmpfs write, 16 streams, MB/s | 2056, 2270, 2490 | 1919, 1994, 1993 | |
| tmpfs read, 16 streams, MB/s | 4224, 5942, 6110 | 5212, 6600, 3609 | |
| Checksums of a 256 MiB replica, calculated | 16 KiB | 64 KiB | 128 KiB |

Smaller blocks may help many small reads, but no series shows a gain beyond the noise. Their cost is
certain: four to eight times the index, so fewer replicas stay open. The block stays at 64 KiB.

## Costs of the choice

- A header sector for each record: 0.4% with 1 MiB frames, 6% with 64 KiB frames, 100% with 4 KiB.
- A read across records moves data to close the header gaps. Reads of four 1 MiB records took
  0.92 CPU s/GiB against 0.99 and 1.01 for single records, so the move is not visible.
- Tiny appends need a bound on the record count; without it the index of one chunk could take 70 MB.

## Results

Start-up with 37,000 (empty) replica files and a warm directory cache: 61, 53 and 46 ms. Idle, with
five master addresses and no replies: 16 MiB resident and 0.2% of a core.

`chunkserver_benchmark`, three servers and the client in one process on one disk, without TLS, while
other builds were running. "Files" is the same three copies written directly, with one sync per window.

| Run | Files | Chain write | Read |
|---|---|---|---|
| 4 streams, 1 MiB frames, MB/s | 709, 960, 899 | 640, 850, 913 | 2158, 3006, 3234 |
| The same, CPU s/GiB | 0.87, 0.87, 0.84 | 3.17, 3.16, 2.96 | 0.98, 0.87, 0.88 |
| 1 stream, MB/s (one earlier run) | 689 | 562 | 1725 |
| 8 streams, MB/s (one earlier run) | 722 | 562 | 1740 |
| 64 KiB append, median ms | 0.65, 0.68, 0.68 | 0.99, 1.11, 0.67 | |

With 1,000 streams of 64 KiB frames (one run), the process with all three servers and the client
peaked at 277 MiB resident.

The CPU goals of 2 and 0.7 s/GiB are missed. The largest items of the profile are thread wakeups and
context switches (about 25%), socket copies (11%), pinning pages for direct I/O (7%) and CRCs (5%).
With `malloc` on huge pages, in runs alternating with the first row, files reached 1676, 1221 and
1284 MB/s and the chain 1167, 1226 and 949, at the same CPU cost. The likely cause is that the device
takes 254 segments per request, fewer than the 4 KiB pages of one frame.

On tmpfs, 59% of the profile was the kernel's allocation of fresh pages in the VM, and results varied
from 410 to 1783 MB/s, so those runs say little about this code.

## Mistakes

- The fence file was first created at the first leader command. A disk that filled before then could
  not seal or delete. Formatting now allocates it.
- Read-ahead for repairs went through the reporting read path, so it could report the torn,
  uncommitted tail of an unsealed replica as damage.

Eight bugs were planted one at a time, and `chunkserver_test` caught each: no directory sync before
the first acknowledgement, acknowledging writes that completed during a sync, no sync in a seal, no
sync in a repair, no directory sync after a repair, no window bound in the limiter, no client
throttling during a repair, and findings from read-ahead.
