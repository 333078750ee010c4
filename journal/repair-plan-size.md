# Short repairs at the full count, and the margin of the plan

## The full count

The run with 12,000 servers lost 666 chunks, about three for each uplink. A [plan](bugs/K16-repair-exceeds-bound.md) was limited to 512, so they were copied in rounds.
The figures are modelled, for 200 racks of 60 with that run's rates. The ratio is that of `policy_benchmark`, whose bound is 1.25.

| Lost chunks | Even spread, s | Before: s; ratio | Plans of up to 4,096 chunks |
|---|---|---|---|
| 670 | 3.8 | 7.9; 1.64 | 5.1; 0.90 |
| 1,520 | 8.5 | 13.7; 1.41 | 10.0; 0.98 |
| 3,000 | 16.9 | 23.6; 1.30 | 20.0; 1.08 |
| 3,470, which exceed twelve copy times | 19.5 | 27.4; **1.32** | The same |
| 4,490 | 25.2 | 33.3; 1.25 | The same |

A plan of 3,000 chunks first occupied the leader for 170 ms. It now compares 8 destinations for a chunk instead of 32, which takes 55 ms and gives the same times. A plan of 500 takes 25 ms.

**Failed.** For the fourth row I suspected that a copy of 9 MB/s fragments an uplink of 13.5 MB/s, and gave each copy half of the uplink. That seemed to give 1.07, but only because
the model's copies then ended at one instant, and a plan followed. With jitter, 3,470, 4,490 and 9,000 chunks had 1.24, 1.25 and 1.26, against 1.30, 1.24 and 1.22. I dropped it.

## The choice of sources

[N82](bugs/0.4.0-N82-repair-beyond-the-plan.md) left open whether a poor choice of sources made the testbed miss its bound. In the model it does not:

| Testbed; lost chunks | Seeds in which the busiest link needs 0, 1, 2 and 3 chunks more than an even uplink |
|---|---|
| About 60 | 352, 41, 5, 2 |
| About 96 | 392, 8, 0, 0 |
| About 110 | 399, 1, 0, 0 |

In the traces, one more occurs when the count is just at or below a multiple of the eleven uplinks, where the bound has the most room. Two more were chunks whose sources both share a host.
So the failed run, in which one rack sent 4 chunks and another 12, had an uneven placement. In the real runs whose counters I read, the uplinks carried within one chunk of each other, or two in one run.

With 30 chunks on ten hosts, as in `uploads_starve_repair.py`, one source sent a chunk more than necessary in 23 of 1,000 seeds. Four searches instead of one leave 1 of 1,000.
More rounds over the destinations gained nothing. A later search is kept only if it is shorter, so most plans are unchanged.

## What limits the margin

On saturated FIFO links, nine chunks for each uplink take about 4.1 s for a nominal 3.36 s. The uplinks carry 21 to 22% instead of 24.1%, and the last tenth of the copies ends within 0.3 s.
By arithmetic, a window of whole fetches loses 4%, their latency 3%, and retransmissions, which are charged twice, about 3%. Fitting the fetches to the window would gain about 0.2 s of a margin of 0.8 s.
It would also raise the peak from 23.3 to about 24%, and the same test fails above 25%, so I did not build it. BBR on all connections of a repair changed neither figure in six runs.

## Repeated runs

Eight runs of each case at efdb1db4, two at a time, on a machine at a load average of 130 to 530:

| Case | Margin to the bound, s | Peak, % | Uplink use; the test needs 80% |
|---|---|---|---|
| `waiting-fifo` | 0.66 to 0.99 | 23.0 to 23.3 | 91 to 98 |
| `failing_fast-fifo` | 0.62 to 1.00 | 22.9 to 23.2 | 84 to 95 |
| `waiting-queued` | 1.31 to 1.55 | 22.9 to 23.6 | 95 to 97 |
| `failing_fast-queued` | 1.06 to 1.66, and **-25** | 22.8 to 23.7 | **39, 78, 79**, and 88 to 96 |
| `test_rack_loss_is_invisible_to_clients_and_repaired_within_bound` | 0.14 to 0.58 | | |

Three runs failed, all at a load average above 320. Two did not saturate the links. One took 33 s at a load average of 500, and kept no logs, so its cause is unknown. Five earlier runs of those four cases also missed
the saturation, beside an overload of my own. The margins of the FIFO cases are those of the start of this work (0.70 to 0.87 s in five runs): **nothing here widened them.**

## Not fixed

- **Small chunks (N47).** Beyond the plan, the last round still decides. A longer plan would need fetches of 8 KiB, whose overhead and granularity cost about what it gains.
- **A damaged source (N50).** Its expected failure has another cause than [recorded](bugs/cancelled-copies-lose-progress.md): no copy is cancelled. The flip is found at 90% of the plan. A repair in place then
  takes 1.3 copy times, and the lost replica is copied again from its first byte. 6 of 20 seeds take 1.04 times the bound, and the others 0.86 to 0.98.
  Keeping the prefix after an unreadable block, and returning to its disk, would save most of a copy time.
- **Uploads (N49).** Nothing was changed for them but the choice of sources. On a saturated machine, the script met its bound in four of six runs of several builds, and few of its uploads completed.
- **Readers of one file.** The simulated excess was 0.4 to 2.2 s in six seeds, and is -0.2 to 0.1 s since the changes of the cache and of admission. The loss is in the first second of the copies.
- **Small replicas (N64).** Their syncs are still not charged as disk time. By arithmetic, the two syncs of a replica take 32 ms of a spinning disk, against 7 ms for 1 MiB.
  The bound counts a disk's rate for transfers of 8 MiB, so charging them would break it for chunks of that size.
