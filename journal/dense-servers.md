# Dense servers

## Problem

On five servers with twelve disks and 10 Gbit/s each, 32 writers reached 1,230 MB/s of the links' 1,990, while the disks were under 60% busy. During a repair at 1,900 MB/s,
appends were refused and the repair missed its bound, while the disks were 73% busy.

Unless stated, figures are single runs on a 32-core Xeon at a load average of 50 to 140, so rates and latencies are only indicative. *Simulated* figures are free of CPU limits.

## Writers

`run.py --servers-per-rack 1 --disks-per-server 12 --link-mbit 10000`. The columns after the rate are CPU s/GiB, from 4 s of `perf record -a` at the mean rate of the run, and so are approximate.
*Kernel* excludes socket copies, and is mostly the emulated network. *Loops* is the part of the total that ran on the servers' event loops.

| Cumulative change | Files, MiB | MB/s | Cipher | Copies | CRCs | Kernel | Disk emulator | Other | Total | Loops |
|---|---|---|---|---|---|---|---|---|---|---|
| None | 768 | 1,047 | 3.0 | 2.5 | 0.7 | 3.3 | 3.1 | 1.0 | 13.6 | 1.7 |
| [TLS records on ipsec-mb](tls-records.md) | 768 | 1,189 | 1.3 | 1.2 | 0.5 | 3.7 | 2.9 | 0.8 | 10.3 | 1.7 |
| 2,384 MiB of memory; CRCs on threads | 768 | 1,437 | 1.5 | 1.3 | 0.7 | 4.8 | 3.0 | 0.9 | 12.3 | 1.1 |
| Cheaper emulation | 1,280 | 1,515 | 1.3 | 1.1 | 0.6 | 1.8 | 1.9 | 0.9 | 7.7 | 1.3 |

The last row changes the benchmark, not rackfs. Emulated links passed packets of 16 KiB through up to three virtual switches, where a network card offloads 64 KiB,
and each disk compared every written page with its stored copy. The kernel and the disk emulator took over 60% of the CPU time. An otherwise idle AMD EPYC guest gave 1,275 MB/s at 17.9 s/GiB before that
change, and waited 104 s for its host during the run. Figures that the CPU limits are not comparable across that change.

Memory and CRCs were not timed separately on real processes. Simulated, with 32 writers:

| Change | Files, MiB | MB/s |
|---|---|---|
| 512 MiB of memory, which grants 16 bursts to twelve disks | 512 | 1,163 |
| 2 s of bandwidth (chosen) | 512; 1,024 | 1,608; 1,573 and 1,558 |
| That without scrubbing | 512 | 1,633 |
| Congestion is reported at all of the credit space instead of half | 1,280 | 1,620, 1,636 |
| It is never reported | 1,280 | 1,672, 1,637 |
| That with two chains for every stream | 1,280 | 1,750 |
| A second chain from 17.5% of a disk's rate instead of 35%; congestion at 1, 1.5 (chosen) and 2 times the space | 1,152 | 1,662; 1,735; 1,742 and 1,751 |

With one chain for each writer, 96 replicas share 60 disks, and every chain runs at the rate of its most shared one. The first seconds, in which new streams have four chains, always reached
the links' limit. Without congestion reports alone, the fast streams widen and the slow ones finish late.

The second chain applies only to spinning disks behind a link of at least twice their rate. It costs extents: a stream that its own link limits to 26–52 MB/s now has stripes too.

The default memory stays at 512 MiB for one disk, and for any number on 1 Gbit/s. Repair buffers are for each disk, so they grow only to 48 MiB.

## The main job during a repair

The refusals were correct: appends did take seconds, but not at the disks. The simulator had no refusal at 1,900 MB/s, and a p99 under 0.6 s apart from the failover. On real processes, `ss` showed the
connections of repair limited by their receiver's window for 82 to 92% of the time, at about 40 MB/s, while the receiver's event loop used 42% of a core.
A connection hands one frame at a time to a transfer thread and waits for it. With a run queue, that round trip took about 6 ms, for a frame or piece of 256 KiB.

| Steps of 8 s at 1,900 MB/s | p99, ms | Append p50, ms | Repair, MB/s | Disks busy | Refused |
|---|---|---|---|---|---|
| Before | 1,941 | 881 | 500 | 80% | 28 in the step before |
| No limit on client traffic | 1,924 | 900 | 457 | 79% | 0 |
| That with 32 forwarding connections to each server | 1,621 | 677 | 403 | 76% | 0 |
| Frames of 1 MiB, and four connections for repair (chosen) | 1,138; 1,527 | 586; 562 | 669; 653 | 86%; 85% | 0 |

I first blamed the client traffic limit, which was active all the time: the emulated links reorder packets, and 1% of the segments were retransmitted without a single drop.
Not built: reading several frames in one handoff, which costs a copy into aligned buffers.

With the cheaper emulation, the same steps had a p99 of 741, 603 and 604 ms, at a load average of 100 to 120.

## Overload of the link or the processors

A run on a host that withheld most of its CPU time had admitted requests that took 58 s. [Admission](request-admission.md) limited each disk, and the limits of twelve add up if they share the bottleneck.
A server with several disks now has one more limit for reads and one for writes. They apply while its link is busy or its timers are 2 ms late on average.

| Overload | Before: goodput, MB/s; p99 | After |
|---|---|---|
| Simulated, twelve disks behind 1 Gbit/s, 600 MB/s offered | 469; 13.9 s | 461; 2.0 s |
| The same, 1,200 MB/s offered | 495; 27.4 s | 486; 1.5 s |
| Dense hardware on six cores, 1,900 MB/s offered, two steps of 8 s | 1,208, 1,178; 8.6, 10.0 s | 1,502, 1,494; 1.2, 1.4 s |

The machine was less busy in the last cell, which probably explains its goodput. The first refusal of a read has since needed 1.5 times the limit, like the 1.75 of a write.
A load of 1,900 MB/s that started at once had 75 requests refused, because the limit follows completions and there were none yet. Until its first refusal, a server therefore allows at least 0.2 s of its link.

## Checksums

CRC32C was the largest item of the event loop: 14% of it during that repair, after large reads had already left it, and the copies of repair were 7% more. On another thread the data is cold, and the CRC runs at about 6 GB/s.
A server below 500 MB/s keeps them on the loop, where they cost no handoff. A repair's source still copies, and its destination still verifies, each piece on the loop.

## One transfer on ten servers

During a repair, one reader got 1,894 MB/s on the EPYC guest, and one writer 886. Simulated with disks of 105 MB/s, the writer gets 1,433 and 1,445 MB/s. Six probing chains instead of three gave 1,195 and 1,407,
because the client's memory bounds the stripes in flight.

With the cheaper emulation, the writer got 914 and 1,043 MB/s at a load average near 170, and 1,285 and 1,527 after the repair. Its event loop used 38% of a core.
Starting the sync of a whole stripe at once, instead of waiting for others, gave 1,073 and 991, and was dropped: syncs waited only 16 ms.

## Result on the busy machine

`run.py --scenario dense` with all of the above, one run for each row. Neither alternated with another version.

| Files, MiB | 32 writers, MB/s | Offered MB/s during the repair | p99; maximum, ms | Refused | Repair; bound, s | Peak share of a link | Disks busy |
|---|---|---|---|---|---|---|---|
| 1,152 | 1,602 | 1,900 | 493; 1,836 | 0 | 64; 71 | 23.4% | 82% |
| 1,280 | 1,673 | 2,300 | 1,512; 3,776 | 1.8% | 70; 75 | 23.4% | 90% |

In the first run, 64 readers got 5,696 MB/s while all were reading, and 3,888 over a phase of 10 s with its tail of 15 s. The tail is probably the many readers of the hottest file, whose chunks have three disks each
and no cache in this benchmark.

## Result on the EPYC guest

Commit 86ac115e, before the second chain and the server's request limit. One run of each scenario, with files of 1,280 and 1,536 MiB. The guest waited 211 and 161 s for its host's CPU.

| Measure | Result | Required | Goal | Machine's CPU s/GiB |
|---|---|---|---|---|
| 32 writers, MB/s | 1,662 | 1,650 | 1,791 | 12.8 |
| 64 readers for 20 s with their tail, MB/s | 4,904 | 4,200 | 5,382 | 5.2 |
| 1,900 MB/s during a repair | p99 612 ms, no refusal; repair in 70 s of 77, at most 23.4% of a link | 1,900 | 2,300 | 8.8 |
| One read of 7,000 MiB during a repair, MB/s | 2,113 | 1,500 | 2,000 | 7.8 |
| One write, likewise | **700** | 1,000 | 2,000 | 23.6 |

The write misses its target, and its cause is not established: the disks were 44% busy, and no profile was taken on that guest. Its library writer also got only 655 MB/s on 40 reference servers without a fault.
