# Repair exceeds its bound with few chunks (partly open)

**Found by** the run on [100 machines](../hundred-machines.md), and by a model that tested repair (`repair_with_few_chunks_exceeds_bound.py`).

**Cause.** If a disk is between one and two times as fast as its link, a copy at the link's rate leaves a gap that is too small for another. A server is then a source
or a destination, never both. With about one lost chunk for each server, that costs a third round of copies.

**First attempt.** `policy_benchmark small` now has that cluster. In the model, I limited a task to half of the disk's share, so that each disk has two, unless the task would outlast the backlog.
The figures are the seeds that miss the bound, with the worst ratio in parentheses; the bound is 1.25.

| Variant | 10x10, 307 chunks; of 100 | 10x10, 600 chunks; of 100 | 5x2, 40 chunks; of 20 | 5x2, 300 small chunks; of 20 |
|---|---|---|---|---|
| Unchanged | 98 (1.65) | 38 (1.52) | 4 (1.29) | 1 (1.25) |
| Half of the share | 54 (2.05) | 24 (1.48) | 1 (1.26) | 2 (1.28) |
| The same, judged by the source's own backlog plus half a copy | 44 (2.05) | 27 (1.47) | 6 (1.37) | 0 (1.25) |
| The first, unless the source's link would then outlast the repair | 29 (2.05) | 15 (1.43) | 11 (1.32) | 3 (1.27) |

No variant that I tried met the bound, and each made the worst seed of the first column worse, so none was kept. A task's rate is fixed at its start, so a slow
task that proves to be the last one cannot use the shares that have become free. Raising the rates of running tasks is the untried remedy.

**The same waste on the testbed.** `test_repair_on_saturated_links_keeps_cap_and_bound[fifo]` loses about 97 chunks, nine for each uplink. In traces, a round of copies took 0.87 s
for a nominal 0.75 s: the limiter's window loses the latency of the fetches, and a handover needs a round trip. Five rounds meet the bound by about 0.6 s. But the greedy choice often needed a sixth round
for one chunk, for example when one rack was the source of eleven chunks and another of six. One more run lost a second to [a SYN](lost-syn-delays-repair.md).

**Second attempt.** Raising the rates of running tasks, in the model, changed almost nothing: 98 misses in the first column, as before. With slower starts, or with more gaps accepted, 93 to 100 seeds
missed. The greedy choice ignores the bytes that running tasks still have to copy, so the rates were not the main fault.

**Fix.** A short repair is planned as a whole (`copy_plan.h`). Sources and destinations are chosen to even out the time of each link and disk, and all copies run at once.
The start waits for the remaining deaths of the rack, which the bound allows. A copy that is late gets the rate that the others release.

| Model; seeds that miss, and the worst ratio | Before | After |
|---|---|---|
| 10x10, 307 chunks; of 100 | 98 (1.65) | 0 (1.00) |
| 10x10, 600 chunks; of 100 | 38 (1.52) | 0 (1.04) |
| 5x2, 40 chunks; of 20 | 4 (1.29) | 0 (1.04) |
| Testbed; of 1,000 | 1 (1.34) | 0 (0.85) |

The testbed ran on eight cores of their own, with 3 to 7% idle. The later rows include the hedged SYN and the [stricter cap](K17-retransmissions-exceed-link-cap.md).

| Variant | Margin of the FIFO case in each run, s | Peak, % |
|---|---|---|
| Before | **-0.20**, 0.22, 0.63, 0.75, 0.93, 0.03, 0.23, 0.06, 0.21, 0.63, 0.48 | 23.4 to 24.1 |
| The plan | 0.42 to 0.88 in 15 runs, median 0.66 | 22.7 to 23.2 |
| The plan, and late copies raised | 0.94, 0.81, 0.82, 1.07, 0.76, 0.28, 0.74, 0.63, 0.72, 0.75 | 22.7 to 22.9 |
| The same, with three passes over the destinations; 5 to 13% idle | 0.75, 0.77, 0.63, 0.45, 0.72, 0.77, 0.72, 0.75, 0.70, 0.72 | 22.8 to 23.9 |

In the run with 0.28 s, all copies from one rack lost packets, so no rate was free for them. The script took 14.7, 14.5, 15.6 and **16.5** s against bounds of 15.7, 15.2, 15.7 and 15.2 s,
at 60, 30, 4 and 1% idle CPU. Its 100 servers ran at the default priority.
With the simulated spinning disks of `reference-disks`, at a sixteenth of the sizes and with 20 chunks, the median margin of five seeds rose from -1.1 to 10.2 s.

**Cost.** The chunks of a short repair complete together, so most wait longer than before, while the last waits less. A chunk that is lost during the plan, even a last replica, gets only the
rate that the plan leaves, for up to six copy times. A raised rate is not logged, so a new leader counts the lower one until its request reaches the destination.

**Remains.** A repair that is too long for the plan, and not much longer, still depends on its last round: with 1,200 chunks on 10x10, 27 of 100 seeds miss, with a ratio of up to 1.32.
So do some of the model's repairs of small chunks. The run on 100 separate machines was not repeated.

**Tests.** `ShortRepairTest` of the model and of the simulation, and the expected failure `test_repair_of_four_chunks_for_each_server_meets_the_bound`.
