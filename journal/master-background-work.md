# The background work of a master at 12,000 chunkservers

Figures come from `bench/scale` on 16 cores of a 32-vCPU machine that ran other work, at a load average of 20 to 170. That
noise exceeded the latency target, so these changes follow profiles of the leader's loop. None has an alternated latency
measurement.

## Heartbeats and the server refresh

Every master stored 48,000 heartbeats a second, each with a lookup by name and the release of a cold Protobuf tree, and the leader
refreshed 120,000 views a second. Together they were a sixth to a quarter of the leader's loop.

The heartbeat thread now compares each heartbeat, without its counters, with the previous one, and replaces the shared object only
on a difference or after 1.2 s. The loop compares pointers, and skips a healthy server with the same object. The two fell to 2% and
3.5%. An earlier entry had rejected this because counters always change; they may simply be a second old.

- **A clone was hidden.** The new timing made a simulation test fail for an older cause: the original's heartbeats overwrote those
  of a clone before any refresh saw them, and the late discovery looked like a restart. A new boot now stays visible for 250 ms.
- **Sleeping 1 ms after the socket ran empty** (a31ca43) was meant to save the heartbeat thread's wakeups. It did not, because
  edge-triggered epoll still woke the thread for each datagram. The batching moved into the socket (e0a426b).

## Snapshots

During a snapshot at 30,000 operations/s and a million files, 17% of the loop copied pages of 256 inodes and of 256 segments, with
an allocation for each segment. At ten million files nearly every commit meets an uncopied page, which probably explains why that
scenario had never ended. Pages were also copied after the snapshot had been written.

| Option | Result |
|---|---|
| Smaller pages with `shared_ptr` | Not built: the capture takes 5.7 ms for ten million files, and would take eight times that |
| Two levels of pages | Not built: one more cache miss in every access |
| Pages of 32 without reference counts. A capture copies raw pointers, and the last capture frees the replaced pages | **Chosen** |

## Registrations, listings and seals

While all chunkservers registered again at 30,000 operations/s, the loop was saturated and p50 rose from 2.6 to 18 ms: requests to
chunkservers and replies 16%, listings 10%, the refresh 9%, and walks 8%. Each task paused 0.5 ms between its slices, regardless of
the others.

| Option | Result |
|---|---|
| Delay seal requests by 1 ms for each waiting chunk, so that disks share them (72f49ea) | Reverted. No gain was visible: 12,000 disks share few requests even within 2 s |
| Extend each pause by eight times the lag of the loop, up to 20 ms, with 8 instead of 64 requests in a slice | Failed on a machine short of cores, where the lag had no client as its cause: reconciliation after a power cut took 51 s instead of about 15 |
| The same up to 10 ms, and only while clients send mutations | **Chosen.** That reconciliation took 13 s |

The price is that registration and listing take longer under load. With the 20 ms limit, on the starved machine, a registration
under load had not ended after 39 s, where it had taken 9 s in a quieter run. A listing compares one page of 4,096 replicas in each
slice, so 450 million replicas need at least two minutes, and up to twenty while the loop lags.

The modelled chunkservers never see the writes of the load. A disk that held an open chunk therefore reports a wrong digest after
its restart and is listed, where a real one would name the chunk as unsealed. The registration scenario is harsher than reality.

## One queue with a time limit

The extended pauses left a p99 of 46 ms during registration, because they did not cover replies and each task paused by itself. They were
replaced by one queue for all slices and chunkserver replies, which starts steps for 0.1 ms in each turn. The results of proposals do not
wait in it, so that a task learns of its own command before others act on it.

At full size on an idle machine (5f0b338), p99 was then 22.0, 18.9 and 19.2 ms, and registration took 18.8, 14.1 and 13.4 s instead of 18.
The old figures are from an earlier run, and other changes lie between the two. The target of 10 ms is still missed, as it is during a
snapshot in two of three runs (24.2, 24.1 and 6.3 ms).

The queue cannot shorten a step. In a profile of an -O1 build under load, without registrations, the server refresh ran for up to
4.5 ms at once and the status for the metrics for up to 8 ms. Ending those steps by time is the next thing to try.

## Shorter steps

A request passes through several turns of the loop and waits for one step in each. Stack samples of a release build at a tenth of the size showed steps of
1.5 to 3 ms in the refresh, walks and listings, 5 to 13 ms for the metrics, and **10 ms for each first access to a huge page**, which a snapshot's page
copies caused several times a second. The figures are in ms, at full size on an idle machine; a star marks a run under the profiler.

| Change | Steady p99 | Registration: p99 (longest) | Its length, s | Snapshot: p99 (longest) |
|---|---|---|---|---|
| None (07e3ada) | 7.1 | 21 (102), 16* (111) | 16, 16* | 20 (68), 19* (125) |
| Steps of about 0.1 ms, separate scans for the metrics, and small pages for the loop's allocations (af578a9, bd671cf, 654d9d1) | 4.4 | 21 (2,205), 25* (1,303) | 18, 42* | 31 (1,151) |
| Also a slice's steps before other tasks, fault series built on demand, and a snapshot synced each MiB (up to fa25542) | | 20* (95) | 33* | 42* (1,784) |

**The target of 10 ms is still missed**, and the changes were not measured separately. Small pages were a mistake and are reverted (618c7cb): their faults
took a quarter of the loop while requests were slow. At a tenth of the size, with huge pages, p99 was 13.5 ms during registration and 5.5 ms during a snapshot.
The full size was not measured after the revert: that run (af9026b) reached its time limit, because generating the state took 197 s instead of 50.

During registration, stalls of 30 to 95 ms remain, with a flat profile. Its largest entry, 9%, is placement, which can sample 1,024 copysets for a chunk
while few disks are writable. Not built: a bound on those samples, pages of 8 instead of 32 elements, a thread that touches huge pages in advance, and
read votes outside the loop.

**Errors under load.** At a tenth of the size and a load average of 50 to 65, two scenarios had 6,024 and 29,200 errors. All were overload refusals, because any other
error or a wrong total fails the run. No run on the idle machine had one.

## Failover

One run at 60,000 operations/s had a longest wait of 2.6 s, but refused 40,269 operations as overloaded; the load generator and
the new connections saturated their cores. A run at 20,000/s on the starved machine (load average 160) took 22 s. Neither was
profiled.
