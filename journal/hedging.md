# Hedging reads and leaving slow chains

## Problem

One link or disk that is 100 times slower must not double the p99 of reads or appends, and a silent rack must not stall a
client for a second. Extra requests cost bandwidth exactly when links are full.

Commit 7934d78 has the alternatives behind environment variables. Unless stated, runs used the testbed with 100 Mbit/s
hosts, 200 Mbit/s uplinks and 512 KiB requests, on a busy machine. Values are milliseconds for seeds 1, 2 and 3.

## Reads

| Policy | Slow link, 27% load: read p99 | Longest wait | Healthy, 79% load: p99 of all requests |
|---|---|---|---|
| No slow link, for reference | 136, 135, 126 | 352, 315, 328 | |
| No hedge before 2 s | 145, 134, 137 | 3,683, 2,410, 3,543 | 1,246, 1,278 |
| At mean + 4 deviations, 5% budget (kept) | 136, 128, 148 | 1,178, 2,465, 1,153 | 1,102, 1,358 |
| At the mean, no budget | 115, 114, 125 | 1,646, 1,433, 1,130 | 3,390, 3,111 |

The third round at 79% is omitted: the machine ran out of CPU, and every variant had a p99 of 3 to 6.5 s.

I expected the p99 to need hedging. It does not: replica choice keeps more than 99% of the reads away from the slow link,
and hedging only shortens the remaining ones. Eager hedging gains 12% at low load and nearly triples the p99 at high load.

## Appends

| Change | Scenario | Before | After |
|---|---|---|---|
| Probe after a fixed 150 ms, with a timeout from the probes' own latency | Silent rack, 200 Mbit/s hosts, longest wait | 3,660 | 700 |
| Minimum stall timeout of 300 ms instead of 1 s | Slow link, append p99 (healthy: 306, 295, 269) | 587, 297, 361 | 348, 312, 363 |
| Ignore late replies of an overtaken chain | Slow link, 200 Mbit/s hosts, longest wait | 612, 7,063 | 575, 823, 1,723 |

The first and third had one cause: a timeout followed an estimate that something unrelated had raised, a preceding bulk
upload or the slow chain itself. The simulated tests had neither. The product uses 500 ms rather than 300 ms, so that the
probes can name a silent rack first, and only while at most 4 MiB would be sent again.

Each client learns of a slow link separately, and 4% of new chunks include it, so about 1% of appends still wait for one
stall timeout. The append p99 therefore lies on either side of that step from run to run. Removing the step needs the
masters to learn of slow links, which is not built.

## Probing before a read

At 82% of the roofline the uplinks were even over a run, but between 44% and 100% busy in any one second. A client sees
about two replies a second from each rack, which is too few to follow that. A probe of each replica sees the queues as they
are now. These runs had 200 Mbit/s hosts and 1 MiB requests, on a shared machine, with both variants at the same time.

| 360 MB/s without a fault, seeds 1 and 2 | p99 of all | Read p99 | Append p99 |
|---|---|---|---|
| Ranking by history | 865, 852 | 424, 474 | 1,131, 1,000 |
| And probes (chosen) | 594, 533 | 316, 293 | 705, 627 |

Appends gain most, because reads leave the uplinks that appends cannot avoid. Probes are sent only while large reads take
20 ms or more, and change the choice only for a lead of 1 ms, so a cluster that is limited by its disks keeps its ranking.

## Sharing slow disks between clients

Clients already send the disks that they avoid with each allocation. The leader now remembers them for 20 s, and such a disk
loses the comparison between two sampled copysets. That lowers its share of new chunks from 4% to under 1%, and a wrong report
cannot exclude anything. With one slow link the append p99 was 196, 240 and 185 ms, against 214, 190 and 204 ms without a fault.
The gain of this change alone is not established: the two paired runs (688 against 694 ms, 544 against 575 ms) were
dominated by a lack of CPU, which also tripled the read p99.

## The longest wait under high load

With a silent rack at 86% of the roofline, the longest wait is still about a second or more. The append p99 is 2.5 times
the read p99. The same load on the uplinks without any fault (84%) gives 1.0 to 1.1 s, against 0.2 s at low load, so the limit is
queueing and not the 0.45 s of failure detection: an append crosses two outgoing uplinks that were fixed when its chunk was
allocated, and single uplinks are full for a second at a time. Probing and the shared reports were tried. Choosing the order of a
chain by probes, at its first write, is the untried remedy; it needs a write token that does not fix the order.

## Hedges on a slow client link

The [source monitor](slow-sources.md) has since replaced these trials.

After four hedge delays a read went to the next replica without a token, so a slow client link fetched everything three times. A client
cannot see whose link is slow without trying. A read whose connection is busy receiving is therefore hedged only as a trial, one at a
time, and a trial that is not much faster suspends further ones. One run each, on a busy machine:

| | Before | After |
|---|---|---|
| Bytes on a 3 Mbit/s link for 10 MiB | 30.7 MB | 12.1 MB: one repeated piece, and headers |
| Longest gap of 32 readers on full links with 400 ms queues, one rack stopped | 7.2 s | 3.9 s; 4.0 s without the fault |

I had blamed that gap on the detection of silence, but the new probes alone did not shorten it (6.9 s before them).

That one run was lucky. Three runs of d365edc had longest gaps of 5.6, 4.5 and 14.2 s, against 3.9 s without the fault, and no failed read.
The last also had a gap of 6.1 s before the fault. The cause is not known. A candidate is a slow connection that cannot be left while
trials are suspended.
