# Reads pause on full links when a rack falls silent (open)

**Found.** Measurements of hedged reads had pauses of up to 14 s (`reads_on_full_links_leave_a_silent_rack_quickly`). With eight start
times, the simulated scenario has longest pauses of 3.2 to 7.3 s, four of them above its bound of 5 s.

**Cause.** Not the detection: in the traced reads, the silent server was left after 0.7 to 1.5 s. The piece then queued for 4 to 7 s on the
full link of another replica, behind the read-ahead of this and other streams. Without the fault, three runs had pauses of 2.6 to 4.9 s.

**Tried.** Longest pauses of the same eight runs:

| Read-ahead window | Seconds | Runs above 5 s |
|---|---|---|
| Divided by the latency of a slow piece, at most by two | 3.3 to 8.1 | 3 |
| At most one second of the stream's average rate | 2.4 to 5.3 | 1 |
| At most the bytes of about the last second | 2.7 to 6.4 | 1 |

The second would slow a stream that resumes after an idle period. The third changed reads of 2, 10 and 50 streams from one simulated
spinning disk by -3, +2 and -2 points of its rate. None meets the bound in every run, so none was adopted.

**Tried later.** Traces showed three causes: a piece of 4 MiB needs up to 10 s on a link with 30 connections, a redirected piece waits behind its own stream's
read-ahead, and the calls to a silent server fail in any order. The client was changed for each: pieces of 1 MiB for a stream below 20 MB/s unless its disk is busy, a
separate connection for redirected pieces, and failures in the order of the calls. The four variants with only one or two of these changes each exceeded 5 s in the simulator.

| | Unchanged | All three changes |
|---|---|---|
| Simulated: longest pause of eight start times | 3.7 to 5.2 s | 1.9 to 2.9 s; at most 3.9 s with eight more |
| Real processes, seven alternating runs on a busy machine: longest pause | 3.7 to 7.0 s, three above 5 s | 3.5 to 6.9 s, three above 5 s |
| The same: throughput until the last reader ends, as a share of all links | 37 to 43% | 31 to 43% |

The change passed the simulated test, but did nothing for the real runs (`streams_on_busy_links.py`), and three of those were slower than any without it. It was withdrawn. The simulator
has no TCP congestion control or packet loss, which is an untested guess at the difference.

**With wide transfers.** The window is now at most one second of the stream's rate, in whole pieces, and a piece takes at most 50 ms of the server's bandwidth. Pieces of 4 MiB
had caused gaps of 5.6 and 9.8 s in two real runs, long after the fault. Eight simulated start times give 3.5 to 4.6 s. Probing the replicas again after a piece of over 2 s made that worse (3.8 to 6.3 s).
Three real runs on a machine with a load of 110 gave 5.0, 5.3 and 6.1 s, so the bound is still missed. In three earlier ones, the gaps after the fault were at most 3.9 s, and the longer ones preceded it.

**What remains.** A server could send the oldest piece of each stream first, so that a redirected piece does not wait behind read-ahead.

**With the cache for oversubscribed uplinks.** The **simulated** pauses are unchanged, and the test keeps its 6 s. Each row is one sweep over the first schedules.

| Variant | Schedules | Seconds | Above 5 s |
|---|---|---|---|
| Only repeated blocks count towards a redirect | 27 | 2.4 to 5.6 | 1 |
| All bytes of a popular chunk count | 18 | 2.8 to 6.1 | 1 |
| That; loading replies count as queue; cached reads get at least half of the link, and fetches 90% | 18 | 2.4 to 5.0 | 0 |
| Loading replies count; a late read passes the cache's queue; a window of 0.5 s | 18 | 2.4 to 4.8 | 0 |
| That; all bytes count; cached reads get at least half | 18 | 2.6 to 4.9 | 0 |
| The first row, with redirected bytes counted and shared loads as hits | 15 | 2.7 to 5.7 | 3 |
| That, and loading replies count (**kept**) | 15 | 3.1 to 5.1 | 1 |
| That, and fetches get 90% | 15 | 3.1 to 4.5 | 0 |

No variant left a margin that would hold for 100 schedules. The last is the one to try next; its cost for repairs and for readers of other files was not measured.
Traces show that the long pauses are sums: a queue of up to 2 s, 1.1 s to detect each silent cache server, of which a read can meet two, and 2 to 4 s for a load whose server must itself
detect a silent replica and then queues at another. Direct reads from a replica that holds several of the files took over 4 s without any failure.
