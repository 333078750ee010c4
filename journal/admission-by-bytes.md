# Admission by bytes

## Problem

[Admission](request-admission.md) counted requests, so [large ones were not refused](bugs/0.4.0-limits-3-large-requests-not-refused.md). It also saw only announced requests,
so it [refused the wrong team](bugs/ci-steady-team-refused-beside-a-flood.md).

## Design

A request costs its bytes plus a seek. The limit is still a base plus the completions of a target time, but the base is at most a second of the bandwidth:
the disk's, or the [measured estimate](bandwidth-estimate.md) of the link. A request's lifetime grows with its transfer time. Write credits still use the configured bandwidth.

## Before and after

Simulated, **one seed for each cell**: `overload_benchmark CAPACITY --factors 1.3,2,5 --remote-hosts --racks 3 --request-kib N`, for 15 to 60 s after a step from half of the capacity.
`--factors 0` measured that capacity as a closed loop, with the earlier code. "Disks" are three of the reference behind 10 Gbit/s. "Uplinks" have 83 MB/s for two servers with fast disks.
Mixed sizes have half of their bytes in each size. The later code includes the other changes of that day.

A cell has the goodput in percent and the p99 of admitted requests in seconds, then the slowest refusal if it exceeds 1 s. Bold misses the requirement: 90%, 2 s above the idle p99, and 1 s.
**34 of 57 cells meet all three, against 18 before.**

| Limit and load | Idle p99 | Before: 1.3 | 2 | 5 | After: 1.3 | 2 | 5 |
|---|---|---|---|---|---|---|---|
| Disks, reads of 64 KiB | 0.03 | 106, 0.6 | 106, 0.5 | 106, 0.8 | 100, 0.7 | 101, 1.4 | 100, **2.2** |
| Disks, reads of 4 MiB | 0.07 | 100, 0.7 | 99, 0.8 | 99, 1.3 | 93, 1.4 | 92, 1.1 | 92, 1.4 |
| Disks, reads of 16 MiB | 0.15 | 96, **7.7** | 95, **6.9** | 93, **7.9** | 93, 1.9 | 94, 1.5 | 93, 1.6 |
| Disks, reads of 64 MiB | 0.32 | **69**, **67.5**, **none** | **45**, **130.5**, **none** | **9**, **297.7**, **169.7** | 98, **2.9** | 98, **3.3** | 100, **3.8** |
| Disks, reads of 64 MiB + 1 MiB | 0.23 | 103, **3.1** | 110, **12.8** | **71**, **102.6** | 100, **2.9** | 99, **2.5** | 90, 1.8 |
| Disks, appends of 64 KiB | 0.06 | 91, 0.9 | 91, 0.7 | 91, 1.2 | 91, 1.0 | 91, 1.0 | 91, 1.6 |
| Disks, appends of 4 MiB | 0.12 | 103, **4.6** | 101, 1.8 | 101, 1.6 | 100, **3.7** | 100, **2.5** | 100, 1.8 |
| Disks, appends of 16 MiB | 0.21 | 98, **5.5** | 102, **4.6** | 96, **2.6** | 96, **2.7** | 95, 2.1 | 96, **2.5** |
| Disks, appends of 64 MiB | 0.62 | 97, **7.6**, **2.5** | 101, **18.6**, **15.7** | 110, **22.8**, **21.0** | **88**, 2.6 | 99, **2.7** | 102, **3.3** |
| Disks, appends of 64 MiB + 1 MiB | 0.58 | **84**, 1.9 | **89**, 2.5 | 93, **3.4**, **4.2** | **79**, **3.8** | **72**, **4.0** | **70**, **6.5** |
| Uplinks, reads of 4 MiB | 0.05 | 99, 0.9 | 100, 0.9 | 100, 1.0 | 100, 1.0 | 99, 0.9 | 100, 1.1 |
| Uplinks, reads of 16 MiB | 0.20 | 95, **16.4** | 99, **13.5** | 100, **13.8** | 100, 1.8 | 100, 1.6 | 99, **2.2** |
| Uplinks, reads of 64 MiB | 0.41 | **86**, **32.6**, **none** | **55**, **89.6**, **none** | **12**, **261.9**, **none** | 90, 2.1 | 94, 2.3 | 98, **2.7** |
| Uplinks, reads of 64 MiB + 1 MiB | 0.41 | 93, **17.1** | **76**, **39.2** | **40**, **142.1** | 100, 2.3 | 101, 0.7 | 100, **2.4** |
| Uplinks, appends of 64 KiB | 0.01 | 100, 1.4 | 99, 1.2 | 99, 1.3 | 100, **2.1** | 99, 1.7 | 99, **2.3**, **1.1** |
| Uplinks, appends of 4 MiB | 0.07 | 100, **2.5** | 99, 1.9 | 100, **2.5** | 99, 1.6 | 99, 1.6 | 99, 1.7 |
| Uplinks, appends of 16 MiB | 0.54 | 100, **5.2** | 106, **5.5** | 106, **6.6** | 93, 2.0 | 96, 2.0 | 99, 2.5 |
| Uplinks, appends of 64 MiB | 1.16 | 90, **34.1** | **76**, **76.5** | **67**, **109.7**, **107.7** | **75**, 2.4 | **79**, 2.1 | 93, 2.6 |
| Uplinks, appends of 64 MiB + 1 MiB | 0.86 | 91, **23.9**, **26.2** | 98, **15.0**, **15.1** | 95, **14.3**, **13.8** | 94, 1.6 | 100, 1.2 | 101, 2.0 |

## Steps

| Change | Effect, simulated unless stated |
|---|---|
| Bytes, reads of up to 64 MiB as requests, and waiting for late answers, together | Appends of 64 MiB at 1.3 times the uplinks: p99 from 34 to 2.3 s. Reads of 16 MiB: from 16 to 1.6 s |
| Transfers recorded at their arrival, and used for the limit | Failed: admissions raised the limit, and one link had waits of 70 s. They are now recorded at completion |
| The limit from all transfers instead of the released requests | Dropped: p99 of 1.4 to 2.9 s instead of 1.2 to 2.2 s in the six overload tests |
| A seek for every first piece of a read | Wrong: it inflated the throughput, so that every team was below its share. Correcting it took 4 MiB reads from 3.5 to 1.0 s |
| A late request of the team ends the allowance | One link at 1.25: from 1.8–2.2 s to 1.3–1.6 s with 1.3 s, and to 1.1–1.3 s with 1 s. The latter refused requests of the main job at 540 MB/s in 4 of 10 seeds |
| That rule at 1.3 s on disks, and no allowance from a disk wait of 0.75 s | Appends of 4 MiB at 1.3: from 4.0 to 1.7 s. But the real main job, whose disks are 95% busy, had 5 and 45 refusals. Disks now use 2 s, and twice the limit, which gives 3.7 s again |
| Admission before the client's write memory | Slowest refusal of 64 MiB appends from 4.9 to 0.03 s |
| A third of a large read in flight under overload | The 70% mix of 64 and 1 MiB on disks at 1.3: worst interval from 30 to 14 s |
| A refusing backlog assumes at most 1.25 times its throughput | The same mix: p99 from 12.2 to 3.3 s |
| Bursts are recognized by the start before the lookup | Reads of 64 KiB at five times the uplinks: p99 from 24 to 11 s, median from 8.3 to 1.0 s |

## What stands in the way

- **Few requests fit.** At 64 MiB, 2 s of a server's share are one or two requests. A queue of three loses 16% of the capacity at 1.3 times the load, by the M/M/1/K formula, and refuses some at 80% of it.
- **The onset.** In its first seconds, 1.3 times the capacity looks like the main job's random peaks. Refusing sooner refused that job.
- **Mixed sizes.** Small requests displace large ones, and each needs a seek, so the bytes fall on a busy disk.
- **Packet loss,** which the simulator lacks. On 450 servers with the brief's proportions, at 1.3 times the uplinks, the first of these changes lowered the p99 from 32 to 12 s, and raised the goodput to 340 of 420 MB/s.
  Appends admitted in the first seconds still waited until the load ended, because forwarding lost to read replies. At the full count, the p99 was 12.5 s and the goodput 92%.

Untried: a lower limit for reads while writes are late, and renewals of a request that outlives its lifetime.
