# The leader with 43,200 disks

The timings here are single runs on a busy 32-core machine. They were used to find causes, and are not results.

## The cost of a commit

A commit cost the leader's event loop 10 µs in 0.3.0, where 0.1.0 took 4. I expected to bisect, but the first profile showed `UnknownFieldSet`.
The scale benchmark generated a state of feature level 1. Below the highest level, `RemoveFieldsAboveLevel()` decoded each request without its schema,
for the check before the proposal and again for its application.

| Binary | Level of the state | µs of the leader's loop for a commit, two runs |
|---|---|---|
| 0.3.0 | 1 | 11.6, 9.3 |
| 0.3.0 | 3, its highest | 5.0, 5.1 |
| Before the fix | 3 | 8.8, 6.5 |
| Before the fix | 4, its highest | 5.3, 5.4 |

So only a cluster whose level had not been raised paid for it. A scan without allocations now precedes the decoding. In three alternating rounds at level 3,
the leader took 10.1, 7.7 and 9.6 µs before and 8.2, 8.5 and 5.9 after; level 4 took 8.0, 7.5 and 6.2 in the same rounds. The noise exceeds the gain.
The remaining microsecond over 0.1.0 is not explained.

## Reconciliation

[Fetching digests by server](bugs/mass-restart-starts-needless-copies.md) needed no new message. A batched stamp and a batched command would save
about 40 µs a disk by estimate, or 2 s for the fleet, so they were not built. With no idle core, 1,200 servers of 36 disks were online 7.8 s after a power
cut, and 12.5 s after a restart at 30,000 operations/s.

A disk that had lost one replica was listed whole, and the leader read a chunk record for each entry: 20 to 56 minutes for a full fleet, by extrapolation.

| Option | Assessment |
|---|---|
| Digests by range in the chunk table | Another cache miss for each change of a replica, and memory on every master |
| Comparing a whole listing by slot only | No record is read, but 3 billion entries still cross the leader's loop |
| **Digests of the slots alone, computed on demand** | The leader reads only the disk's set of slots, in order. It misses a wrong length, so the digest of the disk is fetched again, and a whole listing follows if it differs |

With 200 disks of 13,900 replicas that each lost one, the leader lists 136,429 replicas instead of 2.78 million. My first hash
mapped slot zero to zero, which hid its loss from the ranges; the test on a real chunkserver found it.

## Scrubbing

4,096 concurrent requests allowed 2,360 replicas/s. Raising the limit had cost half of the loop, and each pending call woke once a second to check its
server's registration. One task now checks the oldest call of each server, and every disk may have a request. One request for all disks of a server was not
built. In one run without stripes, with a period that needs 7,000 replicas/s, the rate reached 7,166/s after 100 s. The leader's loop
was 46% busy, against 18% in an earlier run without scrubbing. **The target of 6,000/s in 15% of the loop is not shown.** A fifth of the loop's time was the refresh of the
servers, and much of the rest the requests themselves, so one request for each server is the next step.

With the generated stripes, the same run copied about 150 replicas/s although no chunk was under-replicated. Those stripes consist of consecutive
chunks wherever they are, so the leader probably spreads their members. The scenario `pause_rebalancing` is meant to exclude such moves.

With rebalancing paused it requested no copy, which confirms that they were moves.

Each batch was followed by one for what had become due meanwhile, so the batches of a poll shrank down to one replica. A batch that has reached the schedule now
ends the poll. Also, the counters of a heartbeat now age by 25 µs for each disk of the fleet, and its disks are searched from their expected position. Together,
without polling of the loop, the leader was 13% busy without scrubbing, and 30% and 24% at 6,446 and 8,155 replicas/s. The short period inflates the logged cursors.

## Repair of a dense rack

A rack of 360 disks with 109,000 replicas has 17,090 sources, and some source must read at least 14 chunks. That gives a bound of 132 s. The repair took 143 s:
the busiest source read 17 chunks, and was idle for 13 s between them, because each task searched all 144 sources of a rack. A search now compares 32.
The only run after that took 165 s, at a load average of 83 to 114 instead of 38 to 98, so **no gain is shown**. The scheduler left the top of the profile, and
the occupancy of stripes leads it.

## One lost replica on every disk

With 72 replicas a disk and 10,000 operations/s, 43,200 disks were not reconciled after 207 s: about 240 a second. I blamed the mutex that serializes listings,
and the spread capacity that each returning disk recomputed. Removing both gave 200 a second, and then leaders stalled for seconds and were replaced. The profile showed
`FindPeer`: while few disks are writable, each placement tried 32 rounds of 32 copysets, just when every writer needs new chunks. It now tries one round.
`FindPeer` then fell from 23% to 1% of the samples. That run had a load average of 150, and still lost its leader, so **neither the end of the stalls nor the 3 minutes are shown**.

## Stalls

- The scrub age searched the inventory of every disk each second, for 30 ms with 144,000 disks. Each poll of a disk now stores its time, so the age is a scan of one array,
  and can be one poll interval too high after a deletion.
- A page of `status --servers` had 1 MiB and repeated the summary of all disks. It has 128 KiB, and only the first has the summary.
- Each located replica scanned the heartbeat of its server, 10% of a follower's loop. One bit for each server now skips that.
- The late disks are found by server instead of by disk, ten times a second.

The gain of these has not been measured. The summary still visits every disk once a second without yielding.

## Counting the lost replicas in a test

The test of one lost replica on each of 200 disks found 199 in 1 of 48 runs. Two losses in one chunk have about that chance, but that was a wrong guess: with 1,500 chunks, which makes such
pairs common, 30 of 30 runs found 200 while rebalancing was paused. With rebalancing, 8 of 30 found 199 and 3 found 201. The test now pauses it for that phase. Which step of a move changes the count was not traced.

## Runs on an otherwise idle guest

One run each of 8b778df1 on 32 EPYC cores, with the scenarios of [the manual](../docs/scale.md#43200-disks). Unlike the timings above, these are results. *CPU wait* is the time for which the guest waited for its host.

| Run | CPU wait, s | Figures |
|---|---|---|
| Queries | 34 | `fsck` took 7.3 s. The p99 was 9.7 ms, 9.1 during `status` and 13.2 during a snapshot. Peaks: 454,347, 455,810 and 453,592 operations/s, with the loop 97% busy |
| `unbatched`, 16,384 teams | 7 | A process of the load generator exceeded the script's timeout of 30 s. The cause was not examined |
| Scrubbing, beside the repair | 2 | 990, 2,363, 5,930 and 8,413 replicas/s in four steps of 30 s, with the loop 28, 24, 36 and 36% busy |
| Rack repair, beside the scrubbing | 2 | 123.6 s, 0.934 of the bound |
| 100 million files | 14 | A new master took 229 s, with the busiest loop at 99%, a p99 of 25.3 s and a maximum of 62.6 s. `listing` had listed 10.9 million replicas when the limit of 480 s ended the run |

5930b213 peaked at 622,790 operations/s with 900,000 files, before batches of queries used several threads. The states and the CPU waits (2 s there) differ, so a regression is neither shown nor excluded.
[Alternating runs](query-threads.md#batches) later showed one of 12%.

## After those runs

The timings in this section are from a machine with a load average of 100 to 250, so they are given in CPU time where possible.

- **The stall beside the new master** came from [placement](bugs/placement-prolongs-a-backlog.md), and the deaths of live servers could come from [the queue of registrations](bugs/registration-backlog-causes-deaths.md).
- **One lost replica on every disk.** The comparisons were under 5% of the leader's samples, so I blamed their queue, which starts 8 runs between two slices of all other background tasks. Starting 88, with
  675 instead of 168 at a time (83af42d3), **gained nothing and was reverted**: two clusters side by side found 48 and 53 losses a second, or about 150 for each second of the loop's CPU time in both. A longer run found
  14,086 of 43,200 in 302 s, with the loop on a core for 38% of that time. The walks of the redundancy tracker over the disks that are suspect meanwhile led the profile, with 20 to 34%. They are the next thing to try.
- **`unbatched`.** A client without an answer for 50 ms also asks a second master. Above the capacity, 16,384 clients therefore open connections to all five, and the handshakes lower the capacity further: 32,000 offered
  operations/s gave 4,500, with a backlog of 40 s, of which the script allowed 30. It now waits until its time limit, and raises the rate in steps.
- **Scrubbing** was left unchanged, and still misses its target. At 7,600 replicas/s the loop was 28% busy, and the profile is flat: 29% in the kernel for sends and wakeups, 6% in timers, 6% in the scrubber's choice of batches,
  and no other function above 3%. The cost is that of about 1,200 requests a second, each for the 20 s of reads that a disk may have pending. Longer batches would delay repair, because a batch cannot be recalled.
  One request for all disks of a server needs a new message.

## Unbatched operations

One run of e08c8a5d on 32 idle EPYC cores, with 16,384 sessions and steps of 8 s. No request failed. The backlog grows from 150,000 operations/s on, so the target of 200,000 is missed.

| Offered operations/s | Completed | p50; p99; maximum, ms | Event loop busy, % |
|---|---|---|---|
| 50,000 | 50,010 | 0.8; 4.0; 13 | 99.9 |
| 100,000 | 100,066 | 3.6; 505; 1,755 | 98.4 |
| 150,000 | 147,333 | 147; 2,057; 5,322 | 99.8 |
| 200,000 | 175,409 | 417; 3,610; 7,016 | 99.3 |
