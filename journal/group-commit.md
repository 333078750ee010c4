# Group commit in rounds

## Problem

Appends set the p99 of the main job. A temporary trace of the scheduler, at 450 MB/s during a repair, showed 6.2 journal commits for
8.1 appends per second on each disk. A write waited 15 ms at its 90th percentile, but its sync waited 128 ms and then ran for 242 ms.
Reads were split around other transfers, and the expected wait ignored the writes that the drive had only cached.

## Layouts

`bench/spinning_disk/layouts.py`, one run: the disk time of a durable 4 MiB append in ms, with 1, 2 and 4 appends for each sync.

| Layout | ext4 | XFS |
|---|---|---|
| Growing files | 56, 46, 41 | 47, 38, 33 |
| Fully sized by `fallocate` | 56, 47, 42 | 47, 42, 39 |
| Zero-filled first, zeros included | 67, 67, 66 | 66, 66, 66 |
| Recycled files | 37, 36, 36 | 37, 36, 37 |
| One container file | 54, 41, 35 | 46, 37, 33 |

Only recycled files avoid the commit, and a growing archive has none. A container gains only together with shared syncs, and then
6 ms, for which it needs compaction and scatters each replica. These layouts were measured only in the script. The stored format is
unchanged.

The script also shows why a sync was slow. An append takes 56 ms alone, 126 ms beside one reader and 198 ms beside two, because each
flush of a commit waits behind the reads in the device. [An earlier attempt](disk-scheduler.md#rejected) only delayed syncs further.

## Decision

Syncs wait until the disk has nothing else to do, or until they would complete 320 ms late. They then have the disk to themselves,
except for repair and small transfers. The commits of a lightly loaded disk use idle time, and they become rarer as its load grows.

A queueing model of the whole job, not kept, predicted a p99 of 630 to 660 ms at 550 MB/s for this. Choosing among three open chunks
by probes gave 600 to 635 ms there, so I did not build it. The model lacked queues on the links, and was 300 ms too optimistic.

## Result

Commit 0ed78be on a 32-core AMD EPYC, one run for each row, with `--file-mib 1024 --step-seconds 30`. The start of each run overlapped
the end of the previous one. Rates are in MB/s and latencies in ms. No request failed.

| Offered | p99: all, reads, appends | Longest wait | Mean disk busy | Scrub per disk | Repair / bound, s | Peak repair share of a link |
|---|---|---|---|---|---|---|
| 520, degraded | 804, 489, 945 | 1,744 | 90% | 1.5 | 186 / 201 | 24.8% |
| **560**, degraded | 968, 678, 1,116 | 1,957 | 94% | 1.6 | 185 / 203 | 24.4% |
| 750, fault-free | 701, 394, 767 | 1,005 | 97% | 23.9 | | |
| **800**, fault-free | 798, 569, 898 | 1,239 | 97% | 18.4 | | |
| 825, fault-free, after a phase of streams | 2,264, 1,640, 3,132 | 4,738 | 98% | 17.4 | | |

The degraded phase of the third run, at 540 with about twice the data, was cut off by the time limit of the measurement. The scrub
schedule asked for 21 MB/s, so it fell behind at 800 and 825.

An `-O1` build of 0f5fa46 on a busy machine had a degraded p99 of 969 ms at 550, and repaired in 160 s of a bound of 170.

The fault-free goal of 843 is missed, and the disks are the limit. In a trace at 800, each disk served 8.4 reads, 10.5 writes, 2.7
scrub reads and 3.8 commits per second. At their modelled costs, that is 68% of its time for clients, 17% for scrubbing and 7% for
commits, against 93% measured.

## Gain of each step

One run each of an `-O1` build on a machine with a load average of 75 to 175. Steps last 20 s, and a whole repair 75 to 100 s. Other
changes landed between the runs, so these figures are only indicative. Cells are offered MB/s: p99 in ms.

| Cumulative change | Fault-free | Degraded |
|---|---|---|
| [Scrubbing yields](scrub-pacing.md) | 700: 1,274 | 450: 1,022 |
| Rounds, whole reads and cached writes in the expected wait; also write credits | 750: 877 | 450: 909; 550: 1,178 |
| Syncs also wait for running reads: 3.5 commits per second instead of 4.7 | 750: 978 | 450: 1,095; 550: 1,512; whole repair at 520: 2,386 |
| No scrub batch before a repair; oldest first with a lead for writes; all syncs in rounds; 250 ms between frames; eight batches of records | | Whole repair at 520: 884 |
| The client traffic limiter starts only under heavy loss | 800: 942 | Whole repair at 560: 1,045 |

The deadline that includes the wait in the device, and the fence updates without a probe, were not measured alone. An attempt to
separate the scheduler's changes ran three clusters at once on 32 cores. It was short of CPU, and two runs of one variant differed by
a factor of 2.5. Two of its nine overloaded repairs missed their bound, by 4 and 7%, with the earlier traffic limiter.

## Small appends beside streams

`--file-mib 256 --transfers COUNT:READ_PERCENT --small-appends 20`, one run each: p50 and p99 of 64 KiB appends in ms. The limit of
500 ms holds beside readers and is **missed beside writers**.

| Version | Readers | 64 mixed | 32 writers |
|---|---|---|---|
| cc3b3a9, 64 readers | 290, 1,157 | 393, 1,177 | 258, 829 |
| Rounds and credits, 64 readers, busy machine | 253, 1,066 | 296, 1,396 | 247, 910 |
| A short backlog after a small write, 32 readers, busy machine | 97, 435 | 154, 694 | 192, 988 |
| Holds of 24 seek times instead of 8 (0ed78be), files of 1 GiB | | | 167, 718 |

With the short holds, the tail was in the small write itself, at 580 to 690 ms. A hold expired during a commit, which then waited
behind new transfers, and direct writes completed only after it. The remaining tail with longer holds has not been traced.
