# Where the time of a single write goes

## Problem

After [wide transfers](wide-transfers.md), every single write missed its target on emulated hardware: 576 to 743 MB/s of 800 on 40 reference servers, 415 of 600 from 30 ms away,
and 700 of 1,000 during a repair on dense servers. The simulator gave about 1,000, so it lacked the causes.

I traced each credit, frame and commit of the client. **All real runs here are from a 32-core machine with a load average of 35 to 200**, and serve only as diagnosis.

## Time breakdown before the changes

| Transfer | Trace | Limit |
|---|---|---|
| `put` of 4,000 MiB, 763 MB/s | 149, 796, 920, 922, 964, 1,006, 962, 904, 854, 668, 854, 948, 484 and 47 MB/s in steps of 0.4 s | Twelve chains at about 80 MB/s. The start costs 0.4 s, the change of all chunks 0.2 s, and the end 0.3 s, of 5.5 s |
| The same with only four chains | 90 to 105 MB/s each, also without credits, with two credits ahead, or with a window of 40 MiB | The emulated link of 119 MB/s. It reorders packets: 0.5 to 2% of the bytes were retransmitted, nearly all needlessly, and congestion windows were 55 to 400 segments |
| The disks during such a `put` | 109 busy seconds in 5.8 s on 40 disks, with 4.5 MiB for each seek | Not the disks |
| `put` from 30 ms away, 366 MB/s | Three to seven chains for most of 11 s, many at 10 to 55 MB/s, some with a slow start threshold of 48 to 160 segments | The width rule took slow connections for a full link, and narrowed |
| Simulated dense stream | The three bursts of a window were acknowledged together, after 340 ms | [A missing wakeup](bugs/late-write-acknowledgements.md) |
| Simulated S3 parts | 16 parts opened 32 chains on 40 disks, and each waited for the slower of its two | Every new stream could use four chains |

On 40 servers, the rate is thus at most 12 chains times 80 to 100 MB/s, less about 0.9 s for each file. By that calculation, 5,200 MiB reach 800 MB/s if a chain delivers 77 MB/s. What a chain delivers follows the
machine's spare CPU time: it fell to about 62 MB/s in the busiest runs, for any window. Thirteen disjoint chains are the most that 40 disks have.

## Changes

**Simulated** MB/s of seeds 1 to 3, with `spinning_disk_benchmark STREAMS SEED MODE MIB`. The `derated-` modes have links of 100 MB/s and syncs of 20 ms more. The `dense-` modes have disks of 68 to 97 MB/s
in place of a running repair.

| Streams, mode, MiB | Before | With timely acknowledgements | With all changes |
|---|---|---|---|
| 1 `dense-stream` 4000 | 918, 934, 954 | 1,133, 1,151, 1,199 | 1,103, 1,133, 1,201 |
| 1 `dense-stream` 2700 | 783, 803, 875 | 992, 1,004, 1,019 | 941, 1,004, 1,019 |
| 1 `dense-put` 3100 | 951, 954, 961 | 1,104, 1,138, 1,161 | 1,133, 1,153, 1,182 |
| 1 `derated-stream` 5200 | 945, 949, 949 | 954, 957, 965 | 967, 1,034, 1,059 |
| 1 `derated-stream` 1300 | 714, 719, 729 | 721, 738, 742 | 798, 805, 809 |
| 1 `derated-put` 3700 | 918, 921, 939 | 795, 931, 957 | 944, 957, 958 |
| 16 `derated-parts` 5200 | 744, 753, 755 | 743, 753, 753 | 761, 771, 801 |
| 10 `derated-parts` 2100 | 624, 657, 657 | 644, 652, 661 | 607, 675, 689 |
| 1 `wide-stream` 3000 | 1,001, 1,007, 1,014 | 998, 1,012, 1,012 | 991, 1,009, 1,030 |

Each cell is sorted. The other changes, by themselves:

| Change | Reason | Effect |
|---|---|---|
| Streams use 90% of the disks, like `put`. An allocation avoids the most loaded disks | The list of avoided disks became empty once it left fewer than five, which is why twelve chains had failed before | The `derated-stream` rows |
| Once half of the disks are in use, chunks are allocated one at a time | Those of one request do not avoid each other | `derated-put` 2900, worst of eight seeds: 951 instead of 730 |
| Concurrent new streams share the four initial chains | See above | 84 to 86 extents instead of 163 for 16 parts. With links of 110 MB/s, 886 instead of 774 and 788 |
| If the round trip limits a connection, a chain needs only a sixth of that limit | See above | Real, with a quarter: 810 and 772 instead of 701 and 708 |
| A distant chain is left if its rate is a third of the mean | A slow chain sends one burst at a time, so its frames are rarely late | The test of that rule passes with eight of eight seeds, instead of three of six |

Busy clusters, simulated, with one run for each figure:

| Load | Before | After |
|---|---|---|
| 2; 10; 50 writers on one disk, percent of its rate | 69; 77; 78 | 74; 79; 78 |
| 32 writers on 15 servers, three seeds, percent of all links | 83, 88, 82 | 89, 89, 85 |
| 6 writers on them | 68 | 80 |
| 32 uploads on 40 slow servers | 92 | 92 |

The main job during a repair (`overload_benchmark 560`, seeds 2 to 11) has a p99 of 881 to 1,425 ms without the new wakeup, and 915 to 2,000 ms with it. The means are 1,128 and **1,240 ms**, which differ by about one standard error.
Six of those ten seeds are worse with it, and so is seed 1. By reading, its appends of 4 MiB never reach the wakeup, which changes only the placement of the files that are stored first.

Real processes in MB/s, alternating. The wide runs have files of 3,600 MiB. The distant ones have 3,300 MiB, and only the client differs.

| | Before | After |
|---|---|---|
| Library | 721, 715 | 812, 782 |
| `put` | 697, 674 | 709, 666 |
| Mount | 782, 682 | 689, 653 |
| S3, 16 parts of 64 MiB | 611, 538 | 678, 646 |
| 30 ms away: `put` | 642, 723, 571 | 663, 683, 755 |
| 30 ms away: pipe | 425, 506, 482 | 545, 593, 575 |

The mount and `put` show no gain there. The machine's load changed by a factor of three during these runs.

## Not adopted

| Option | Result |
|---|---|
| A chain window of 32 to 48 MiB, two prefetched credits, or a sync after 8 or 16 bursts | Within the noise of real runs. I had expected the credits to be the limit, but a write without them was no faster |
| A segment window of 64 MiB | Simulated, 961 to 978 instead of 904 to 977 beside scrubbing, but 1,077 to 1,147 instead of 1,133 to 1,182 on dense servers |
| A sync at the end of each stripe | 1,110 to 1,123 instead of 906 to 1,019 on simulated dense servers, but 1,114 to 1,205 instead of 1,185 to 1,225 once acknowledgements were timely |
| Thirteen chains | Up to 3% more for a simulated stream, and 6% less for `put` |
| Twelve chains at once from a distance | 844 and 839 instead of 810 and 772. It would triple the chunks of a medium file on a slow link |
| Queueing S3 parts for twelve disjoint chains | Not built. Twelve concurrent parts get 873 and 896 where 16 get 886, on links of 110 MB/s |

## Open

- Sixteen parts cannot have disjoint chains on 40 disks, and a chain that shares one link has half its rate. That keeps the simulated upload below 800 MB/s on links of 100 MB/s.
- A stream on dense servers holds a stripe for about 0.75 s, so its 880 MiB limit it to about 1,200 MB/s. Only shorter stripes or more memory would raise that.
- A distant stream opens one chain in about four round trips, because each waits for the first credit of the previous one.
