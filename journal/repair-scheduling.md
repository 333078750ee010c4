# Scheduling repairs

## Problem

Repair must end within `dead timeout + one chunk's copy time + 1.25 x` the time of the narrowest resource
at 25%. Tasks may reserve only 22.5% of a link, which already costs a factor of 1.11, so the bottleneck
must be 89% busy to the end. A task's rate is fixed when it starts.

All tables are modelled, from `policy_benchmark`: the real placement and scheduler, and tasks that take
their nominal time plus 10 ms. A ratio is `(repair time - one chunk's copy time) / minimum time`, as
median / worst of 20 seeds; the bound is 1.25. "5x2 disk" is five racks of two servers whose disks are the
bottleneck, followed by the chunks in the cluster.

## The rate of a task

The first guess was that slow tasks pack better, with fast ones only near the end. It was wrong: a slow
task on a large chunk is the tail. These runs reserved 23.6% including 5% overhead, also on disks.

| Rate of a task | 5x2 disk, 4000 x 1 MiB | 5x2 host, 40 x 256 MiB | 12x6 uplink, 1000 x 64 MiB |
|---|---|---|---|
| A quarter of the capacity, more near the end | 1.16 / 1.18 | 1.33 / 1.58 | 1.27 / 1.31 |
| Half, more near the end | 1.15 / 1.18 | 1.45 / 1.81 | 1.26 / 1.29 |
| All that is free (chosen) | 1.14 / 1.16 | 1.10 / 1.25 | 1.19 / 1.24 |

Three refinements:

- **Use small gaps.** A task at the full link rate leaves a sixth of two disks free. Refusing gaps under a
  quarter of the capacity gave 1.39 on the first column; accepting an eighth gave 1.14.
- **Refuse a gap if the task would outlast the backlog**, unless the gap is 75% of the capacity. With 50%
  instead, 5x2 disk with 40 x 256 MiB gave 1.24 / 1.47; with 75%, 1.19 / 1.35.
- **Raise the least gap with the number of running tasks.** Reused gaps keep splitting: at 12,000 servers
  the count grew to 12,237 tasks (25,611 at scatter width 1,000), each of which holds a connection. It now
  peaks at 4,108 (5,146), and repair took 5,062 s instead of 5,132 s (2,998 s instead of 3,030 s).

## Results

| Cluster and bottleneck | Chunks | Ratio |
|---|---|---|
| 5x2 disk | 300 x 1 MiB | 1.21 / 1.24 |
| 5x2 disk | 4,000 x 1 MiB | 1.10 / 1.11 |
| 5x2 disk | 40 x 256 MiB | 1.19 / **1.34** |
| 5x2 disk | 400 x 256 MiB | 1.10 / 1.12 |
| 5x2 host | 300 x 1 MiB | 1.16 / 1.22 |
| 5x2 host | 4,000 x 1 MiB | 1.15 / 1.18 |
| 5x2 host | 40 x 256 MiB | 1.10 / **1.253** |
| 5x2 host | 400 x 256 MiB | 1.15 / 1.20 |
| 12x6 uplink | 4,000 x 1 MiB | 1.15 / 1.17 |
| 12x6 uplink | 1,000 x 64 MiB | 1.10 / 1.19 |
| 12x6 disk | 20,000 x 8 MiB | 1.14 / 1.16 |

With three lost replicas per survivor, some seeds miss the bound: the greedy choice can need one more round
of copies than a perfect matching. Lookahead was not tried.

On real processes (ten servers, 20 MB/s links, 1 MiB chunks, client load), the scheduler with half-rate
tasks took 7.71 s against a bound of 7.52 s. Full-rate tasks, together with a death verdict that no longer
waits for the 300 ms lag of the other masters' views, gave 6.96, 7.16, 6.77 and 7.11 s against bounds of
7.44, 7.80, 7.25 and 7.62 s on a busy machine. The two changes were not timed separately.

## 12,000 servers

400 racks of 30, 1 Gbit/s hosts, 10 Gbit/s uplinks, 1.12 million lost replicas of 256 MiB, one seed. An
even spread over the uplinks takes 2,422 s at 25%.

| Scatter width | Substitutes | Repair time | Minimum | Ratio |
|---|---|---|---|---|
| 200 | 1 | 16,395 s | 3,919 s | 4.18 |
| 200 | 2 | 5,590 s | 3,919 s | 1.42 |
| 200 | 3 (default) | 4,827 s | 3,919 s | 1.23 |
| 200 | 6 | 4,633 s | 3,919 s | 1.18 |
| 1,000 | 3 | 2,897 s | 2,422 s | 1.19 |
| 1,000 | 6 | 2,826 s | 2,422 s | 1.16 |

At width 200 the uplinks are not the limit. Each lost copyset is about 100 GB on two hosts, and a few hosts
are sources of several; the minimum is the time of the densest such set of hosts. Repair therefore takes
twice the even-spread time, and only a wider scatter changes that. Three substitutes are the fewest that
meet the bound, and each further one creates more copysets.

A first lower bound, from greedy peeling of the source graph, missed those sets and made the scheduler look
worse than it is (1.38). A trace of the busiest host showed all of its partners running at their cap.

The whole modelled run at width 200, including 30 million placements, used 85 s of CPU for 4,827 s of repair.

## The tail

[repair-handover.md](repair-handover.md) replaced the rules of this section and the headroom of the next.

The testbed loses about 100 chunks, so its whole repair is a tail: five rounds of 0.8 s fit the bound with a second to
spare, six barely, and seven do not. A third of its servers share a host and copy at half the rate. The model got shared
hosts and a task latency of 75 ms. The margin to the bound is in seconds, over 1,000 seeds.

| Variant | Median | 1st percentile | Seeds that miss |
|---|---|---|---|
| Before | 0.30 | -0.96 | 246 |
| Scores that prefer fast tasks, or slow chunks first | 0.26 to 0.27 | -1.00 to -0.81 | 251 to 282 |
| A task latency of 10 ms | 0.56 | -0.70 | 151 |
| A late chunk waits for its fastest pair of servers | 0.26 | -0.96 | 284 |
| 12 substitutes | 0.42 | -0.21 | 19 |
| 32 substitutes, that wait beyond 1.5 times the backlog, and double weight for host backlogs (chosen) | 1.04 | 0.22 | 0 of 500 |

My guess was the order of the tasks. The cause was the choice of destination: a task that ends frees one outgoing and one
incoming uplink, and three substitutes rarely include a server behind that one. The wider choice is limited to the last 512
chunks and to copysets of at most eight chunks. Limiting it to copysets of one chunk left 20% of the seeds missing, and to two
chunks 3%. The last row came from a search over 64 settings on the same model, so it is tuned to this topology; the medians
of the other scenarios of `policy_benchmark` stayed or improved by up to 0.04, and their worst seeds moved by -0.03 to +0.04.

I had reasoned that these limits add few copysets. The durability model disagreed: the parts of divided copysets were divided
again, and after 16 years there were ten times as many copysets instead of under five. The wider choice now also requires
that the source's copysets average at most two chunks, as on the testbed. Fuller clusters keep three substitutes.

Raising the rate of running tasks when budget becomes free was also modelled. It gained 0.03 to 0.06 s at the first
percentile, and was not built.

## Idle time between tasks

`test_rack_loss_is_invisible_to_clients_and_repaired_within_bound` (ten servers, 20 MB/s hosts, 1 MiB chunks) missed its bound in 2
of 12 runs, by 0.12 and 0.27 s, while other tests kept the shared disk busy. On tmpfs it passed 24 of 24, with margins of 0.21 to
0.61 s. A trace showed about twelve tasks for each host. Each left its links idle for its start command (2 to 46 ms) and for its last
sync and reply (up to 44 ms).

The model, with 256 chunks and 300 seeds, gives these ratios as median / 98th percentile. The last column is the testbed at four
times its rates, with 1,600 chunks and 100 seeds.

| Variant | Task latency 8 ms | 30 ms | 60 ms | Testbed, 60 ms |
|---|---|---|---|---|
| A task lasts a quarter of the backlog (unchanged) | 1.14 / 1.23 | 1.21 / 1.29 | 1.30 / 1.38 | 1.25 / 1.31 |
| A third | 1.14 / 1.23 | 1.20 / 1.28 | 1.27 / 1.36 | 1.24 / 1.29 |
| Half | 1.17 / 1.26 | 1.21 / 1.30 | 1.26 / 1.35 | 1.23 / 1.27 |
| Half, and short tasks at down to a quarter of the rate | 1.18 / 1.26 | 1.21 / 1.29 | 1.27 / 1.35 | 1.20 / 1.26 |

I expected longer tasks to remove the loss. They trade it for an uneven end, so none of these was kept.

| Option | Verdict |
|---|---|
| Release hosts and disks at the nominal end | Not built. Tasks would pile up on a slow server |
| Log the next task early, and hold its request until the budget is free | Not built. It needs a second budget, and a late task blocks free resources |
| Start every task's limiter 20 ms in the past | Not built. It adds 2% to a window, and saturated uplinks already peak at 24.7% |
| **Let a short task run 25% faster, if its uplinks have room** | Chosen. The hosts' and disks' token buckets hold exactly the idle time, up to 50 ms, and still enforce their windows |

Eight pairs of simultaneous runs on the busy disk had margins of 0.28 to 0.75 s (median 0.62) with the headroom, and 0.12 to 0.47 s
(median 0.41) without it. In the simulator, with one seed, the time beyond the bound in seconds was:

| Mean sync latency of every disk | 1 ms | 10 ms | 20 ms | 30 ms | 50 ms |
|---|---|---|---|---|---|
| Without headroom | -0.41 | -0.31 | 0.09 | 0.49 | 1.50 |
| With it | -0.81 | -0.71 | -0.41 | 0.19 | 1.00 |

The peak on a link was 22.7% in all ten. With 1 MiB chunks, syncs of 30 ms still miss the bound, and a repair that the uplinks
limit gains nothing.

The main job did not change. At 1,100 MB/s on an idle machine, in three alternating runs each, the p99 was 118, 87 and 102 ms with
the headroom and 83, 141 and 177 ms without, and repair took 4.9, 5.8 and 5.4 s against 6.5, 5.6 and 4.6 s. The simulator's seeds
60,001 to 64,000 passed with it.

## Chunks of mixed lengths

On [100 machines](hundred-machines.md), a repair of 59 long and 212 short chunks took 146 s after the dead timeout, against a bound
of 106 s for an even spread. No earlier scenario mixed lengths. With a temporary change that gives seven of nine chunks 4 to 20 MiB,
the model shows the same tail. Seconds, as best / median / worst of 40 seeds, with 31 MB/s disks:

| Variant | 10x10, 900 chunks | 10x10, 2,700 chunks | 5x3, 600 chunks |
|---|---|---|---|
| Before | 127 / 127 / 175 | 233 / 250 / 272 | 600 / 617 / 645 |
| Short copies first | 125 / 128 / 170 | 231 / 256 / 282 | 605 / 625 / 654 |
| Long copies first | 98 / 127 / 153 | 222 / 244 / 270 | 599 / 625 / 653 |
| A task in a gap must end half a copy before the backlog, instead of after it | 96 / 112 / 127 | 237 / 249 / 263 | 600 / 617 / 645 |
| Both of the last two (chosen) | 95 / 100 / 127 | 218 / 240 / 259 | 599 / 625 / 653 |

With equal lengths, the median ratios of `policy_benchmark` rose by at most 0.011, and the testbed's from 0.90 to 0.94. Applying
the stricter rule to slow servers too, not only to gaps, raised the latter to 1.08.
