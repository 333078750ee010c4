# Write credits: built, measured, not adopted

## Problem

A congested disk tells each write stream how long to pause ([spinning-disks.md](spinning-disks.md)). The schedule is an
estimate, and writers take its errors for stalls. With 200 simulated streams on one disk, 92 fail. Raising the longest pause
from 8 to 15 s does not fix that: 43 and 70 fail (seeds 1 and 2), at 31% and 40% of the sequential rate.

## Prototype

- A stream uses its ordinary window until a frame is refused, or a reply that took 150 ms reports contention. An uncongested chain
  and an append of up to 8 MiB therefore make no extra call.
- It then acquires a credit for each 8 MiB from its three disks, in the order of their ids. A disk answers a queued request
  after 200 ms, and the wait counts neither as a stall nor toward the timeout. The disks' backlogs extend the stall timeout.
- A disk grants 5/8 of its request memory, first to the team that holds the least. A credit ends when its burst is durable, or expires.
- After any failure of a credit request, the burst is sent without a credit.

## Results

Simulated time, one run each, seed 1; a second figure is seed 2. Streams are those of `spinning_disk_benchmark`, where two seeks for
each burst allow at most 78%. Uploads are 128 MiB each, to 40 servers with 25 MB/s links and 30 MB/s disks without seeks.

| Load | Pauses | Credits |
|---|---|---|
| 1; 2; 4 streams, % of the sequential rate | 51; 57; 59 | 51; 57; 60 |
| 10 streams | 55, 53 | 65, 66 |
| 50 streams | 68, 67 | 66, 67 |
| 50 streams of 10 teams | 69 | 66 |
| 200 streams | 37; 92 streams fail | 64; none fails |
| 32; 96; 200 uploads, % of all links | 67; 78; 88 | 71; 82; 81 |
| The same, % of the busiest link | 98; 98; 100 | 96; 94; 91 |
| 200 uploads, written bytes / needed bytes | 1.022 | 1.004 |
| 4 writes of 96 MiB to 5 servers with 64 MiB of memory, seconds | 3.2 | 4.5 |
| The same, each disk in turn 200 times slower | 7.6 to 25.0 | 8.4 to 19.0 |
| The same, each disk in turn stalled | 8.5 to 9.4 | 11.0 to 17.9 |

The `store` phase of `bench/main_job` (256 MiB files, busy machine) gave 333 and 346 MB/s with credits, and 325 MB/s with pauses in the
run between them. All three had 2.1 to 2.2 MiB per seek, so credits did not enlarge the transfers there.

| Variant, granting 3/4 of the memory | 50 streams | 96 uploads | 200 uploads |
|---|---|---|---|
| A chain holds its credits while it waits for the next disk | 69 | 71 | |
| A credit that is unused for 4 or 2 burst times is not charged | 59 or 49 | 81 or 85 | |
| A queued writer suspends its earlier credits; its first frame resumes them | 62 | 84 | 81 |
| It acquires them again in reverse order (kept) | 64 | 85 | 83 |

Granting 3/8, 4/8, 5/8 and 6/8 of the memory gives 53%, 63%, 66% and 64% with 50 streams. Releasing a credit only after the
later replicas have replied gives 46%, 58%, 62% and 65%.

Rounding the capacity to the nearest burst, together with failing credit requests while a disk operation is older than 1 s, gives 3.0,
9.2 to 15.4 and 9.5 to 11.0 s in the last three rows of the first table. Four streams of 48 MiB then resend more than 32 MiB.

## Decision

The pauses stay. Credits remove the failures at 200 streams, but leave a stalled disk later, are slower with little memory and with
200 uploads, and add 176 lines. They miss the target of 75% of a disk too.

## Wrong guesses

- A fixed order seemed sufficient. It prevents deadlock, but credits that wait for another disk left the busiest link 18% idle.
- The collapse of uploads on separate machines was expected in the simulator, and does not occur there. With pauses the busiest link
  is saturated, so uneven placement sets the simulated limit.

The implementation is commit 6f7f78b, which the next commit reverts. Its `OverloadedSlowDiskTest` fails. The failures at 200 streams are
not new: 0.1.0 fails 85 of them, at 31% of the sequential rate (seed 1).
