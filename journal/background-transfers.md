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
- `reference-uplinks` still misses its bound, although its tasks have their nominal rate. The cause was not isolated. With four
  surviving racks, a free sender probably often lacks a chunk for the one free receiver.
- Placement changed between the second and the third version, so their seeds lose different chunks.

## Failures

- A credit of only the request's own cost made a task's first short read wait behind another task's write: `slow-syncs` had
  0.31 / 0.10, and `testbed` 0.44 / 0.08. A fixed credit of 35 ms exceeded the cap of a disk without seeks. It is now one full transfer.
- With 64 MiB of memory, the first of eight slow streams took large windows and blocked the others: 75% of their rate, and
  repeated reads. A window now lasts at most 128 pieces, and a batch 3 s.
- A lag of a tenth of the period broke the deadline of a short period, where two poll intervals take most of the slack.
- After an I/O error, a read continued sector by sector, which is 2,048 reads for one transfer. A fast failure is now bisected.
