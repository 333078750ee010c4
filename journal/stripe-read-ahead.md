# Reading many stripes from spinning disks

## Problem

Parity had kept up with a tenth of the write limit only in a simulation without seeks. On 15 emulated reference servers it did not: with 55 MB/s of appends and chunks of 16 MiB,
14 jobs fetched 60 MB/s in total instead of about 400, 4 MB/s were committed, and the backlog grew from 2.1 to 8.3 GB in 130 s (one run, busy machine).

Three earlier runs under the main job had committed no stripe. That alone was the size of a stripe: one job reads 64 chunks of 256 MiB twice, which takes 21 minutes at 28 MB/s.

A trace showed that no request waited for its rate, but that calls took up to eight times their nominal time. The sources' read-ahead had been built for a few independent streams:

- The 64 streams of a stripe advance together. While one waited for its disk for a second, the windows of the others were evicted as idle, and read again.
- A disk had about 60 streams for 48 MiB. Prefetches queued for that memory ahead of the reads that would have released it. Two stripes could thus wait for each other on two disks, until an eviction.

## Options

`parity_benchmark 183 --seconds 240` **simulates** that load with seeks. Each row adds to the one above, and has one seed.

| Variant | GB with parity after 200 s | GB without |
|---|---|---|
| Before | 3.1 | 9.4, rising |
| Evict after 5 s. Never wait for memory: skip a prefetch, and shrink a needed window | 2.3 | 10.6, rising |
| Release the consumed parts of all windows on demand, and start no job beyond 32 streams for a disk | 5.6, after 180 s | 5.8, falling |
| **A needed window has at least 16 reads, even if that exceeds the memory by a third** | 7.0 | 5.5, level |

The second row was a wrong guess. Without free memory, each of the pipelined fetches of a stream got a window of its own, and so a seek. The disk's queue grew to 2 s, which kept the large windows
of the same stripe from being consumed.

| Not built | Reason |
|---|---|
| Fetch 4 MiB from one member after another, without read-ahead | Only the leader's reservations cap an uplink, and they assume that a job spreads each second over all its sources |
| More memory for read-ahead | It would have to come from the buffers of clients, and the two stripes could still wait for each other |

## On emulated disks

`bench/main_job/run.py . --scenario parity --step-seconds 210` at d53a4a94, one run on the benchmark machine, whose host was contended. The last row has default chunks and lasted 40 s.

| Offered MB/s | Chunks, MiB | Fetched; committed, MB/s | Backlog, GB | p99, ms | Peak link share |
|---|---|---|---|---|---|
| 183, with a tenth of the write limit | 16 | 129; 41 | Level at 5 from 90 s on | 341 | 23.8% |
| 712, which is 95% of the sustained load | 16 | 25; 15 | Grows by 190 MB/s | **1,306**, with 17 refusals | 22.9% |
| 712 | 256 | 20; none yet | | 671 | 19.4% |

The second row had no control without parity, so its p99 may come from the small chunks, the host or the encoding.

## Many cold jobs

A request needs a rate on each of its 12 sources, and took all that was free. One copy of a parity member thus stopped every job with a source on its two disks, and under half of the disks' budget was reserved.
`parity_benchmark 0 --cold --chunk-mib 8 --file-mib 384` simulates 128 stripes on 30 servers. The rate includes the start and the end, when few jobs run.

| Jobs for each server | Share of a request; of a copy | Other change | MB/s |
|---|---|---|---|
| 1 | All | | 98 |
| 1 | All | A waiter holds no rate | 98 |
| 1 | All; 0.5 | A waiter holds no rate | 100 |
| 1 | 0.56 | The replica with the fewest streams | 107 |
| 1.5 | 0.5; 0.35 | | 111 |
| **1.5** | **0.53** | **The replica with the fewest streams** | **124** |
| 2 | 0.4 | The replica with the fewest streams | 124 |

All rows append 2 MiB of each parity member at a time, and together; it was 512 KiB, one after another. That gain was not measured by itself. The share is 0.8 servers divided by the jobs, so a lone job keeps its full rate.

In the middle of the run the rate is about 140 MB/s, and windows of 2.5 MiB allow about 200. A request keeps its sources' rates while it writes, which is a fifth of its time.

## The whole conversion misses its target

The rows above end at the commit. The reduction to one copy then reads all 18 members again, so a byte costs 4.8 on the disks. The target for both is 130 MB/s, of a roofline of 191.
One run on emulated disks, with 6 GiB on a busy machine, had 88 MB/s. These rows are simulated as above.

| Variant | MB/s | With 1 Gbit/s uplinks |
|---|---|---|
| **As built** | 95 | 52 |
| Each verification of a reduction takes 30% of a disk, and more run at once | 94 | |
| Also, an encoding request reserves only half of its rate on a disk | 106 | |
| Only a fifth, and it may take a whole link | 119 | |
| The same, but only while no copy runs or waits | 98; 93 with the original verifications | 48 |

Each disk enforces the cap itself, so oversubscribing it is safe for clients. But a drain or repair would get less than its reserved rate, and the guard against that removed the gain, probably because a conversion
moves replicas all the time. None of the variants was kept. Not tried: a priority for copies in the disk's queue, which would make the guard unnecessary; and a reduction that skips parity which was verified minutes ago, which saves a tenth.

### Where the time goes

The ends of a short run are not the cause: 36 GiB in chunks of 32 MiB convert at 92 to 94 MB/s. These are the sums over all requests of `parity_benchmark 0 --cold --chunk-mib 8 --file-mib 256`, which took 98 s.

| Request | Waits for its rate, s | Holds it, s | Needs at that rate, s | Mean rate, MB/s |
|---|---|---|---|---|
| Encoding | 167 | 1,519 | 1,147 | 7.5 |
| Copy of parity | 103 | 519 | 433 | 8.5 |
| Verification | 147 | 1,080 | 1,052 | 8.2 |
| Read for the reduction | 230 | 687 | 685 | 19.0 |

Requests rarely wait. They start at half of their allowed rate, because each gets what its busiest source has left, and only 54% of the disks' budget is reserved (calculated). Smaller and more numerous requests hardly change that:

| Variant | MB/s |
|---|---|
| **As built** | 88 |
| 12 reductions at once, whose reads take a quarter of a disk's budget | 87 |
| Also 2.5 jobs for each server, and copies at half the rate | 92 |

Neither was kept. The target needs 68% of that budget in transfers, and so probably a single read that serves both the verification and the reduction. That would change what proves a kept replica.
