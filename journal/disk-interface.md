# Disk interface: threads, direct I/O and preallocation

## Problem

Thread wakeups and context switches are a quarter of the data path's profile, and each disk operation costs two. The server
also bypasses the page cache and grows each replica file by appending. Each of these has a plausible alternative.

## Options

All are in commit 308d86d, which the next commit reverts: `bench/tradeoffs.sh designs`. The idle machine of `baseline.md`,
three interleaved rounds, 1 GiB on the disk. Cells are MB/s, then the median CPU s/GiB of the whole machine.

| Design | Write, 1 stream | Write, 16 | Read, 1 | Read, 16 | 64 KiB append p50 ms |
|---|---|---|---|---|---|
| Threads, direct (chosen) | 1,136, 951, 174; 3.33 | 1,196, 1,012, 887; 4.70 | 2,207, 2,022, 1,866; 1.12 | 3,360, 3,145, 3,359; 1.69 | 1.95, 2.24, 2.33 |
| io_uring, direct | 1,040, 944, 923; 3.17 | 1,152, 963, 938; 4.52 | 2,434, 2,209, 2,250; 1.04 | 3,421, 3,024, 3,044; 1.47 | 2.05, 2.04, 2.19 |
| Threads, buffered | 933, 903, 962; 4.84 | 884, 1,015, 802; 6.04 | 3,278, 3,328, 3,232; 1.30 | 5,181, 4,811, 4,541; 2.38 | 2.21, 2.44, 2.24 |
| `fallocate` of each chunk | 864, 1,068; 3.43 | 1,076, 1,027; 4.43 | 2,038, 2,171; 1.15 | 3,032, 3,353; 1.68 | 2.40, 2.05 |

**io_uring** gains 10% for one reading stream and 7 to 13% of the CPU time of reads. Writes are unchanged, probably because
ext4 hands extending writes and syncs to kernel threads. It would be a second implementation, since containers often
forbid it, and a submission can block the loop on a stalled disk. That is not worth 10% above 2 GB/s per disk.

**Buffered I/O** costs 29 to 45% more CPU time per written byte. Its reads above come from the page cache, which still held
the 1 GiB just written; an archive of 10 TB per machine gets no such hits. Scrubbing and failed syncs need direct I/O anyway.

**Preallocation** gains nothing here. Its third round failed for lack of space, on a disk that other runs had nearly
filled: each open chunk takes 258 MiB on three disks, however little it holds.

**Reuse of written files** is measured in `replica-format.md`. Its upper bound for large writes is small on this disk: fio
overwrote at 2,085, 2,153 and 2,448 MB/s and appended at 1,769, 2,030 and 2,110.

No deployment is known to want a loser, so none has a switch.

## Write and sync in one handoff

A small append went to a disk thread twice, once for the write and once for the sync, and so did each Paxos log record.
`File::WriteAndSync` does both in one visit. On tmpfs the median append took 1.67, 1.29 and 1.35 ms with it, and 1.78,
1.71 and 1.58 ms without (those runs also lacked huge pages, which did not change appends on the disk). Other variants
that do not affect appends ranged from 1.15 to 1.53 ms, so the gain is about 0.3 ms with a noise of 0.2 ms.

What remains of an append is about 16 thread wakeups in sequence and two syncs. Not built: polling instead of sleeping,
which would cost a core per process, and an acknowledgement without the Paxos commit.

## What limits tmpfs

A profile of the six chunkservers while 16 streams write and then read 1,800 MiB, on 16 cores of a shared machine, with the
callees included:

| Function | Share of samples |
|---|---|
| `shmem_file_write_iter` | 36%: 25% allocates and charges 4 KiB pages, and 6% copies |
| `shmem_file_read_iter` | 16%: 11% is `folio_mark_accessed`, which moves pages between LRU lists under one lock |
| `tcp_sendmsg`, `tcp_recvmsg` | 16%, 10% |
| Futex calls | 5% |
| First use of huge pages by the buffer pool | 4% |
| CRC32C | 3% |

I expected the checksums on the event loop to be the limit. They are not: half of the time is the page management of tmpfs,
which direct I/O to a device does not have, and a quarter is socket copies. Two redesigns of reads are in commit ad884bd,
which the next commit reverts. Alternating runs with 1 GiB at a load average of 120:

| Design | Read, 1 stream, MB/s | Read, 16 streams |
|---|---|---|
| `pread`, verified by the server (chosen) | 4,381, 3,693, 4,699 | 4,224, 5,942, 6,110 |
| Whole blocks are verified only by the client | 6,039, 3,871, 2,990 | 5,753, 5,720, 6,092 |
| `mmap` instead of `pread`, which saves a copy | 2,511, 3,201, 3,112 | 2,778, 3,002, 3,082 |

Skipping the verification gains nothing measurable, and the server would no longer find damage by itself. Mapping loses up to
half. Not built: `sendfile`, which needs the page cache and so would help only tmpfs, and does not work with TLS in user
space. Reuse of written files would avoid the page allocation, but only on tmpfs and only after deletions.
