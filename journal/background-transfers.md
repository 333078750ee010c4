# Background transfers that amortize a seek

## Problem

Pacing makes a repair's network pieces small, and its disk I/O followed them: at most 1 MiB, which a spinning disk transfers in
less time than one seek. Scrubbing read 1 MiB too. Together they used about twice the disk time that their bytes need, and
under load the repair missed its bound.

## Options

| Question | Option | Verdict |
|---|---|---|
| Source | Larger network pieces | Not built. A one-second window holds only three of 8 MiB |
| | The destination announces its range | Not built. 0.1.0 cannot, and a compaction request does not know where its extent ends |
| | **Detect sequential streams and prefetch** | Chosen. It also serves a repair's reads of its local replica |
| Destination | Reserve memory for each record, and write when it runs out | Not built. A backlog would shrink the writes, which increases the backlog |
| | **Reserve a whole batch, and write it behind the fetches** | Chosen. The rate passes to the next task before the last write |
| Memory | One budget for the server | Not built. Stalled disks would hold it all |
| | An equal share for each disk | Not built. Twelve disks would get transfers of about 1 MiB |
| | **At least half of a single disk's budget** | Chosen. The leader starts at most eight full-size tasks for each direction of a link, so most of it stays unused |
| Scrub | Pause during any repair | Not built. A large cluster always repairs something |
| | **A disk with a task may lag by half of its slack** | Chosen |

## Emulated disks

`bench/main_job/run.py --servers-per-rack 1 --degraded LOAD`: five disks, one run each, on a machine with a load average above 100.
The latencies are therefore only indicative. All figures include the dead timeout of 20 s.

| Load | Version | Disks busy | MiB per seek | Goodput, MB/s | p99, s | Repair / bound, s | Peak link share |
|---|---|---|---|---|---|---|---|
| 1 MB/s, no scrub | Before | 29% | 0.97 | | | 59 / 80 | 23.9% |
| | Large transfers alone | 17% | 3.21 | | | 63 / 80 | 23.8% |
| 70 MB/s, scrub | Before | 97% | 1.14 | 52, with 553 refusals | 79 | **138 / 135** | 23.8% |
| | Large transfers alone | 92% | 2.07 | 70 | 6.0 | 118 / 136 | 23.9% |
| | With yielding, the disk scheduler and load-aware reads | 77% | 3.18 | 70 | 0.78 | 115 / 137 | 24.0% |

Yielding, the scrub's transfer size and compaction's requests of 4 MiB were not measured by themselves.

## Simulated cluster

`repair_benchmark`, as the margin to the bound in seconds, median / worst seed. The last column has seeks in the reference
scenarios, and a budget that includes them; the others have neither.

| Scenario | Seeds | Before | Always 8 MiB | Size from the disk's seek time | Cap by disk time |
|---|---|---|---|---|---|
| `testbed` | 10 | 0.95 / 0.41 | 0.88 / 0.42 | 0.54 / 0.33 | 0.50 / 0.34 |
| `slow-syncs` | 5 | 0.45 / 0.28 | 0.45 / 0.28 | 0.40 / 0.31 | 0.49 / 0.28 |
| `reference-disks` | 5 | -7.0 / -9.4 | -54 / -59 | -9.7 / -14.1 | 14.9 / 13.1 |
| `reference-uplinks` | 5 | -6.8 / -14.7 | -38 / -50 | -10.1 / -16.7 | **-5.4 / -13.3** |

- A byte limiter's window holds three whole transfers, so a task took 11.5 s instead of 9.5 s. Capped by disk time, it takes 9.7 s.
- Placement changed between the second and the third version, so their seeds lose different chunks.

## The miss on the uplinks

I suspected a regression from the margin of 17.5 s in [repair-handover.md](repair-handover.md). That margin was a measurement error.
Before e2f861c, the benchmark's 100 files became 117 and 128 chunks in two traced seeds, and the bound counted each as full. The
benchmark now checks the number of chunks. At 3de950b, which recorded the figure, the margin was already -6.4 / -11.4.

The miss had two successive causes. The cap by disk time removed the first, the slow tasks. But the scenario's disks then became
faster than its uplinks, which exposed a fault of the scheduler: with the earlier disks, the same code had 9.4 / 4.9. A disk with one
task now had a gap of a fifth, and the scheduler filled it although an idle disk could use the whole uplink. The uplink's fragments
ended at different times, and each was idle until a matching fragment of another rack became free.

A task that outlasts a batch must now get 75% of its capacity or of the free rate of its bottleneck: the disks, host links or uplinks,
whichever has the longest backlog at its source. A last replica is exempt.

| Scenario | Seeds | Before | After | Before, leader killed | After, leader killed |
|---|---|---|---|---|---|
| `testbed` | 30 | 0.74 / **-0.05** | 0.74 / **-0.05** | 0.25 / -0.92 | 0.25 / -0.92 |
| `slow-syncs` | 10 | 0.53 / 0.28 | 0.53 / 0.28 | -0.09 / -0.43 | -0.09 / -0.43 |
| `reference-disks` | 10 | 22.6 / 16.8 | 23.7 / 20.1 | 24.8 / 16.6 | 26.1 / 15.4 |
| `reference-uplinks` | 10 | -6.8 / -15.8 | 8.5 / 3.8 | -4.6 / -14.9 | 8.1 / 2.6 |

| Rejected variant | Reason |
|---|---|
| A higher score for faster tasks | `reference-uplinks` had 8.6 / 0.0, and the modelled ratio at scatter width 12 rose from 1.41 to 1.47 |
| Only the source's side of the bottleneck | The modelled 5x2 cluster with 300 chunks missed in 5 of 20 seeds instead of 1 |
| The rule for short tasks too | `testbed` had 0.51 / 0.04 |

- In `policy_benchmark`, uplinks with faster disks went from 1.16 / 1.30 to 1.10 / 1.23, and 12,000 servers at width 200 from 1.16
  to 1.15. No other ratio rose by more than 0.003.
- The median of `testbed` depends on the sample: its seeds range from about 0 to 1 s. Thirty had 0.63 s in the earlier entry.
- The reference disks get their seeks only when the rack fails, so they report up to 148 MB/s instead of 131 until their estimate
  adapts. The margin of `reference-disks` is therefore optimistic.

## Failures

- A credit of only the request's own cost made a task's first short read wait behind another task's write: `slow-syncs` had
  0.31 / 0.10, and `testbed` 0.44 / 0.08. A fixed credit of 35 ms exceeded the cap of a disk without seeks. It is now one full transfer.
- With 64 MiB of memory, the first of eight slow streams took large windows and blocked the others: 75% of their rate, and
  repeated reads. A window now lasts at most 128 pieces, and a batch 3 s.
- A lag of a tenth of the period broke the deadline of a short period, where two poll intervals take most of the slack.
- After an I/O error, a read continued sector by sector, which is 2,048 reads for one transfer. A fast failure is now bisected.
