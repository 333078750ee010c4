# Write credits

## Problem

A congested disk tells each write stream how long to pause ([spinning-disks.md](spinning-disks.md)). The schedule is an
estimate, and writers take its errors for stalls. With 200 simulated streams on one disk, 92 fail. Raising the longest pause
from 8 to 15 s does not fix that: 43 and 70 fail (seeds 1 and 2), at 31% and 40% of the sequential rate.

## A first prototype, not adopted

- A stream uses its ordinary window until a frame is refused, or a reply that took 150 ms reports contention. An uncongested chain
  and an append of up to 8 MiB therefore make no extra call.
- It then acquires a credit for each 8 MiB from its three disks, in the order of their ids. A disk answers a queued request
  after 200 ms, and the wait counts neither as a stall nor toward the timeout. The disks' backlogs extend the stall timeout.
- A disk grants 5/8 of its request memory, first to the team that holds the least. A credit ends when its burst is durable, or expires.
- After any failure of a credit request, the burst is sent without a credit.

### Results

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

### Decision

The pauses stayed. Credits remove the failures at 200 streams, but leave a stalled disk later, are slower with little memory and with
200 uploads, and add 176 lines. They miss the target of 75% of a disk too.

### Wrong guesses

- A fixed order seemed sufficient. It prevents deadlock, but credits that wait for another disk left the busiest link 18% idle.
- The collapse of uploads on separate machines was expected in the simulator, and does not occur there. With pauses the busiest link
  is saturated, so uneven placement sets the simulated limit.

The implementation is commit 6f7f78b, which the next commit reverts. Its `OverloadedSlowDiskTest` fails. The failures at 200 streams are
not new: 0.1.0 fails 85 of them, at 31% of the sequential rate (seed 1).

## The adopted design

The prototype kept the client's stall timeout, so every wait had to be hidden from it. Now the client has none, and servers judge their own
disks by service time. [Flow control](../docs/flow-control.md#streams) states the rules.

| Question | Choice | Alternative |
|---|---|---|
| How a grant travels | One request down the chain, behind the previous burst on the same connection | A window in each reply, not built: 50 streams would get 2.5 MiB each, too little for a seek |
| Three independent queues | A credit expires after 60 ms while the next server is asked, and is renewed from the front | The prototype's fixed order, which needs three round trips from the client |
| Memory | Separate admission pools for credited frames and for continuing reads | One pool, in which reads could displace frames that had a credit |

### Streams on one disk

`spinning_disk_benchmark N 1 1 FILE_MIB` at d1f9d8d, simulated, in percent of the sequential rate. The 1 Gbit/s links allow 83%. No stream fails.

| Streams | 2 | 10 | 50 | 200 |
|---|---|---|---|---|
| Writes; reads of 256 MiB | 74; 82 | 79; 82 | 80; 77 | 78; 76 |
| Writes; reads of 64 MiB | 59; 76 | 74; 78 | 78; 74 | 77; 69 |

Two writers of 1 GiB get 78, 74 and 75% with seeds 1 to 3. Single changes, one run each:

| Change | Effect |
|---|---|
| Granting 64, 96, 128 and 256 MiB | 71, 75, 80 and 78% with 10 writers. The default memory limit doubled for this |
| Continuing reads queue instead of being refused, and keep 4 MiB on a busy disk | 600 readers on three disks: 49% with 45 failures, then 65% with none. 30 readers fell from 73% to 50%, because refusals had balanced them |
| Probes count that queue, a stream probes again every 16 MiB, and it hedges late on busy disks | 30 readers: 77%, and 6% instead of 36% read twice |

The gain of sharing a sync between four bursts was not isolated. On flash it cost one writer 16% in one run, so it is not used there.

### Uploads on separate machines

40 one-core servers in 10 racks, capped at 200 Mbit/s and 30 MiB/s, five of them also masters, and 8 three-core clients. TLS, `-O1` builds, BBR, an MTU of
60,000 bytes, and tunnels that use the machines' cores. Each run starts on an empty cluster. Percentages are of 313 MB/s, until the last `put` of 320 MiB ends.

The servers ran f467481 and the clients d1f9d8d. Figures in brackets are from clients of f467481, which still prefetched chunks. No upload failed.

| Uploads | Percent, in each run | Chunks abandoned | Bytes stored twice |
|---|---|---|---|
| 32 | 85, 88, 92 | None of 128 | None |
| 96 | (88), 93, 96 | None of 384 | None |
| 200 | (88), 90, 90 | (1), 2 and 2 of 800 | Under 0.01% |
| 32 with 0.1.0, between those runs | 43, 42, 37 | About 3,200 | 81 to 84% |

Of the five abandoned chunks, three had a connection attempt that timed out, one a disk that reported itself slow, and one a cause that was not recorded.

One run for each step on the way:

| Step | 32 uploads | 96 uploads |
|---|---|---|
| Pauses and stall timeouts (07e3ada) | 73%; 76 chunks abandoned | |
| Credits | 70%; none | 80%; 43 abandoned |
| Placement by open chunks in 16 rounds; files of 160 MiB | | 73%; 26 |
| The same, granting 24 or 17 MiB instead of 48 | | 75%; 10, or 70%; 2 |
| Granting 48 MiB, with receive windows that share 50 or 30 ms | | 86%; none, or 84%; none |
| Windows of 40 ms, only under congestion; files of 320 MiB | 74%; none | 83%; none |
| 50 ms, recent placements count, 32 rounds, fewer syncs | 81%; none | 88%; none |
| No prefetched chunks | 85%; none | 93%; none |

### Emulated hardware

`bench/main_job/run.py --servers-per-rack 1` on a quiet machine with 8 cores, in MB/s. The flash runs alternate, at cfad08b.

| Load | Credits | 0.1.0 |
|---|---|---|
| Flash, one library writer | 317, 282, 357 | 323, 342, 357 |
| Flash, `put` of a file; of a pipe | 331, 342, 339; 304, 357, 361 | 306, 332, 332; 284, 324, 329 |
| 30 ms away, library writer; six runs and two | 84 to 90 | 68 |
| The same, `put` of a file or pipe | 32 to 89; median 80 | 50 to 63 |

The slow runs of that `put` also occur when the receive windows are not shared. Their cause is not known.

With 15 servers on an overloaded machine, the `store` phase gave 381 MB/s and 4.3 MiB per seek, with the disks 73% busy.

### Wrong guesses

- Fewer granted bytes were expected to end the packet loss. Even with eight bursts, clients retransmitted about a fifth of their segments, because
  the sum of the congestion windows decides. Shared receive windows took it from about 30% to between 1% (32 uploads) and 3% (200).
- Uneven placement on the real machines was blamed on allocations that the leader had not committed yet. The cause was that each `put` prefetched
  chunks that it never wrote. The simulated workers start at the same instant and prefetch none.
- A team with one stream gets 11 MB/s beside seven teams with 63, where an equal share is 28. Neither a reserved burst (ee8645d) nor more chains
  for such a team (3f3ac10) changed that, and both are reverted. The cause is not known. Teams with 9 to 23 streams get 29 to 43 MB/s.

### Limits

- No writer leaves a server whose link is merely slow, which the stall timeout did. A server cannot tell its own slow link from slow senders.
- 64 KiB appends beside those 64 streams have a p99 of 1.1 to 1.4 s. Separate connections for them did not change that, since the disks limit.
- A disk that needs over 2.8 s to complete any bulk write counts as stalled, even if all disks do. The timeout then doubles.
