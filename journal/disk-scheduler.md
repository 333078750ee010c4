# One scheduler for a disk

## Problem

Four mechanisms ordered the I/O of a disk: a fair queue of teams, a queue of client slots, a throttle of those slots during repair,
and a byte limiter for repair. None counted seeks, so 24% of the bytes could be half of the disk's time. Scrub reads and syncs passed
none of them. The fair queue admitted single frames, before they could merge into one write.

## Decision

`DiskScheduler` replaces all four, with disk time as its unit. In its unit tests, on a modelled disk, five teams with requests of
64 KiB to 4 MiB each get 20% of the time within 1.5 points, and repair gets its share within 0.3 points whether the disk is idle or
saturated. Its own gain in throughput is the sharing of syncs; see [few seeks](few-seeks.md).

The old limiter allowed no excess in any second, which fits only three 8 MiB transfers, or 19% of the disk's time. The scheduler
paces by cost, so a second can exceed the share by less than one transfer. The test of the strict byte cap now declares its disk
to have no seeks, which makes the transfers small.

## Measuring the seek time

| Option | Result |
|---|---|
| A setting alone | Not built: with the default, flash would be charged 8 ms for each access |
| Busy time minus transfer time | Not built: the drive stores cached writes while it appears idle |
| Latency of reads, capped by the setting | Failed. Latency includes queueing, and a repair destination reads nothing, so it kept the configured 8 ms. Repair between simulated disks without seeks got 17 MB/s instead of at least 25 |
| Mean service time of reads and mean latency of all syncs | Waits for a busy CPU can count as seeks |
| The same with the lower quartile of the syncs | Kept |

A wrong guess blamed the mean when the repair in `test_scrub.py` slowed from 17 s to 22 s. It took as long with a seek time of
1 µs. The read-ahead and the read that classifies its error had each read a damaged range in full; the latter now reads one block.

Batching and preallocation use only the syncs' estimate. That of the reads falls to zero on a spinning disk that is faster than
`disk.bandwidth`, which is right for costs and wrong for the layout.

## Rejected

`bench/main_job/run.py --servers-per-rack 1`, one run for each figure, `-O1`, on an overloaded machine.

| Change | Without | With | Why rejected |
|---|---|---|---|
| Hold a sync while the head is busy, not only while transfers wait (commit 678f8c3) | Disk busy 60, 79 and 81% in three pairs; p99 505, 818 and 700 ms | 58, 77 and 78%; 508, 877 and 708 ms | No gain in p99, and it would delay flash that it mistakes for a spinning disk |
| Writes overtake reads by up to 256 ms (commit 6909990) | Append p99 0.8 and 1.8 s at 233 and 290 MB/s; 2.4 and 2.1 s degraded at 150 and 170 | 0.8 and 2.1 s; 2.0 and 2.0 s | Within the noise |
