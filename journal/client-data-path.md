# One stream through the client

## Problem

On tmpfs one stream read 3.3 GB/s against a peer's 8.8, and wrote 1.75 GB/s. All figures below are from 16 cores of a shared
machine with a load average of 25 to 185. Identical runs differed by 20% or more, so profiles decided more than rates did.

## Roofline

Per GiB read, the client's profile had 0.10 s of copying from sockets, 0.04 s of CRCs and 0.17 s of TCP and wakeups, all on one
loop, which therefore ends at 3.5 to 5 GB/s. The loop of one chunkserver ends at about the same rate. The application's thread
must also fetch every byte from another core's cache.

## Reads

| Change | Result |
|---|---|
| Pieces from all three replicas, on one loop | No gain: 2,732 and 2,719 MB/s against 2,368 and 2,707 |
| That with two connections per server, or pieces of 2 or 4 MiB | 2,394 to 3,005 MB/s |
| Pieces from all replicas, received and verified on three more loops (chosen) | 1.5 GiB to `/dev/null` in 0.28, 0.34 and 0.34 s against 0.43, 0.49 and 0.45 s, for 0.78 against 0.54 CPU s |
| That with a read-ahead of 16 MiB, to stay in the L3 cache | 0.39, 0.38, 0.39 s |
| That with pieces of 2 MiB, and of 4 MiB | 0.33, 0.38, 0.34 s and 0.34, 0.42, 0.29 s, against 0.36, 0.38, 0.26 s |

Offloading only the CRCs was not built: 35 µs per MiB is what a handoff costs. The extra loops cost CPU time, so only a stream
above 600 MB/s uses them. That rate also proves that its disks do not seek, so it may alternate between replicas.

The next profile had the benchmark's own thread 91% busy, 94% of that in its verification, with the three loops at 55% and the
chunkservers' loops at 30 to 51%. The peers that stripe files verify on 16 threads. The generator, which all systems share, now
uses AVX-512 where it exists. Alternating runs of `bench stream --workload single` on tmpfs, with these changes and those of the
runtime and the chunkserver:

| MB/s | Before | After |
|---|---|---|
| Read | 4,654, 4,890, 3,439 | 5,885, 6,597, 6,959 |
| Write | 2,515, 2,149, 2,307 | 1,773, 2,191, 2,425 |

**Twice the best peer, 17 GB/s, is missed.** That equals the rate at which fio copies each byte once with 16 jobs; rackfs copies
it three times and reads it three times more, and one stream ends in one application thread.

## Writes

Writes did not gain. In a profile at 1.7 GB/s no thread was saturated: the client's loop was 55% busy (CRCs 23% of that), its
application thread 33%, and the chunkservers' loops 40 to 62%. The client used 1.5 cores and the servers 9.4, largely for three
copies into new tmpfs pages and for wakeups, so 16 cores end near 2.5 GB/s. Moving the client's CRCs to other threads was
therefore not built. Variants of the striping, with four runs each:

| Stripe, backlog, chains | MB/s |
|---|---|
| 32 MiB, 16 MiB, 3 (kept) | 2,333, 2,159, 1,148, 2,053 |
| 8 MiB, 4 MiB, 4 | 1,943, 1,970, 2,309, 1,798 |
| 16 MiB, 8 MiB, 6 | 1,876, 1,885, 1,796, 2,648 |
| 4 MiB, 4 MiB, 6 | 2,421, 2,719, 2,064, 2,550 |

The last gains about 18% but multiplies the extents of a file by eight, and the masters' memory limits the cluster's size.
`buffer-pool.md` has the one defect that the client's profile showed.

## Chunks of 1 MiB

With 16 writers on tmpfs, the top entries of the servers' profile were wakeups and task switches (18% in disk threads, 8% in
loops), above the copy into the file (6%): each frame also creates, syncs and seals a file on each replica. The client already
allocates up to 128 chunks ahead and commits 8 MiB at a time, and was not changed.
