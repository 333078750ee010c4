# Log records have a checksum per sector and are written into zeroed space

**Problem.** After a power cut every master may have a torn last record, which it must drop. A rotten
record must instead mark the master as damaged, and three damaged masters stop the group. A lone
commit should cost one sync and one round trip.

**Options.** One checksum per record cannot tell the two cases apart in the last record. A second
write that marks the record complete can, but doubles the syncs. With a checksum per 512-byte sector
(2.3% overhead), a torn write leaves each sector valid or zero, and anything else is rot. Only the
last was built. Sectors of 4 KiB would report damage on drives that write 512 bytes atomically.

**Zero fill and direct I/O.** Median lone commit of one master in ms, five alternating runs, ext4 on a
virtual disk. The load average was about 70 on 32 cores, so the noise exceeds most differences.

| Variant | Runs | Median |
|---|---|---|
| Direct, zero fill (chosen) | 0.60, 0.16, 0.33, 0.29, 2.37 | 0.33 |
| Direct | 3.37, 3.94, 0.48, 0.48, 3.98 | 3.37 |
| Buffered, zero fill | 0.16, 1.38, 0.72, 3.98, 2.32 | 1.38 |
| Buffered | 3.96, 0.48, 0.47, 3.14, 3.59 | 3.14 |

With direct I/O, zero fill won all five pairs; with five masters it won four of six. Direct I/O showed
no clear gain. It stays because a restart must not read a record that only the page cache holds.
Zeros are appended 256 KiB at a time with a small record, which needs no background task and costs
nothing under load, when records are large.

**`paxos_benchmark`**, five masters in one process on that one disk, 100-byte random commands, a state
machine that does nothing, no TLS. One run of 2 s each, at a load average of 3:

| Concurrency | Commits/s | p50, p99 in ms | Reads/s | p50 in ms |
|---|---|---|---|---|
| 1 | 1,560 | 0.62, 1.3 | 11,800 | 0.08 |
| 64 | 72,500 | 0.85, 1.8 | 575,000 | 0.11 |
| 1,024 | 307,000 | 3.1, 5.5 | 2,420,000 | 0.41 |
| 4,096 | 633,000 | 5.7, 13 | 2,750,000 | 1.4 |

A bare write and sync took 0.37 ms in the first run, so a lone commit is 1.4 times one sync plus one
round trip, with five masters sharing the disk. At a load average above 50, three runs at 4,096 gave
237,000, 178,000 and 207,000 commits/s. At a load average above 70 and concurrency 1,024, snapshots of
1 GiB per master gave 95,000 commits/s against 105,000 without, and a longest commit of 75 ms. States of
10 GB were not run.

**A full disk.** The first version only stopped acknowledging, so full disks on all masters would have
stopped reads, deletes and restarts too. A reserve of two segments is now released on `ENOSPC`.
