# Leaving a slow source

## Problem

A chunkserver can send heartbeats and still deliver almost nothing: a slow link or disk, a blocked port, or dropped large packets. In 0.4.0 only a plain read left it.
A cold read, a decoder, a cache server, a rebuild and an encoding waited for minutes beside healthy alternatives. Leaving is not free: a decoded byte costs k + 1 bytes, and a
repair has a rate only on the sources that the leader has reserved. So a long queue must not look like a fault.

## Design

Each client and chunkserver has one `SourceMonitor`, through which every fetch of data passes. A source is slow if all three hold:

1. **It is late.** Its fetches have taken over 200 ms for 0.6 s. A decoder or cache server gets 1.5 s, so that it can leave a source of its own first.
2. **It is not busy.** A probe asks whether its link or disk completes at least an eighth of its rate. Queue lengths are no evidence, because a faulty disk has a long queue too.
   No load excuses a link on which replies wait while it sends less than an eighth of what it could.
   No answer within 0.6 s counts as not busy, or within 1.6 s if the source was busy a moment ago.
3. **Others are four times faster,** by the median of the sources in use. This excludes the link of the process itself. Without such evidence, one fetch moves as a trial. A trial that proves
   nothing is repeated only after a minute, or at a quarter of the rate. A task with one source compares it with its reserved rate instead.

The verdict lasts 5 s, and four times as long after each repetition, up to 320 s. Late disks are also reported to [the leader](link-checks.md).

| Path | Alternative |
|---|---|
| Plain read | The next replica. The budgeted [hedge](hedging.md) for tail latency remains; the link hedge is gone |
| Cold read | The decoders. The request names the slow disks, and the reply those that the decoder has found |
| Decoder, later attempt of a rebuild | A spare member |
| Reader of the cache | The next copy, and then the replicas |
| Cache fill | The next replica. If there is none, the reader is sent to the replicas, and from there to the decoders |
| Encoding | Another listed replica |
| First attempt of a copy or rebuild | It fails, and the leader reserves the rate on other sources. Reading an unreserved source could exceed the cap of its uplink |

A fetch that is left can still arrive, so a background task charges it to its limits twice.

## What was tried

All figures are **simulated**, from `SlowSourceTest`, and are the seconds that the fault adds.

| Variant | Result |
|---|---|
| Each decoder finds a slow member by itself | 7.0 s for a degraded read, which met four such discoveries in sequence. With shared verdicts, under 2.5 s |
| One median over disks and relays | The wait of a decoder for a slow member made that member look normal to the client. Each kind now has its own |
| Load from the bytes that a server has queued | A crowd made a link of 1 MB/s look busy for 4 s. The counters of the transport do not |
| A cache server stays busy for 1.6 s after its source was | 4.8 s for a slow cache server. It now needs a pending fetch, and no unsent bytes |
| The disk's load from its measured speed | One copy of tiny records failed needlessly, because its share follows the configured speed |
| Lateness counted across a report of load | A flood of one cold chunk decoded 1 to 2 MiB. It now counts from the last such report |
| The retry of a copy may choose the same source | It did. The failed source now comes last |

## Cost

A plain read that is already receiving leaves a slow link after 0.6 to 0.9 s instead of 0.5 s, but then moves all its pieces at once. A fetch that is late for 0.3 s causes about one probe a second.
A client whose own link is the limit repeats about one piece a minute, which for cold data is decoded.
Full links that carry less than an eighth of `network.host_bandwidth` never count as busy, but [cold reads stay on them](bugs/cold-readers-decode-on-full-links.md).

## Not solved: full links beside a silent rack

`SilentRackTest` still exceeds 5 s in some schedules. The long waits are fair queueing at the few servers that keep the replicas of a popular chunk, so the monitor rightly leaves them alone.
Longest waits, in schedules that differ between the rows:

| Variant | Schedules | Above 5 s | Longest |
|---|---|---|---|
| No read leaves a busy server | 40 | 2 | 6.5 s |
| A read leaves a busy replica after 1.5 s if others are 16 times faster, for [a slow path](bugs/other-load-hides-a-slow-link.md) | 40 | 5 | 11.1 s |
| That, after 3 s (**kept**) | 40 | 6 | 5.9 s |
| Cache fills may take 90% of a replica's link | 60 | 6 | 6.9 s |
| That, and a read-ahead of 0.5 s | 40 | 4 | 5.4 s |
| That, with 0.3 s | 20 | 0 | 4.6 s |
| 90%, and one read a second leaves a busy replica after 1.5 s | 20 | 3 | 7.7 s |
| That, and also a busy cache server | 30 | 16 | 12.6 s |

Moving reads between busy servers makes it worse. [Later traces](bugs/readers-try-a-silent-rack-repeatedly.md) found a second cause, and no gain from a shorter read-ahead.

## Not solved: the rate of a rebuild

A rebuild paces every piece as if it were decoded, so one damaged block takes 13.7 times as long as a copy (**simulated**, `rebuild_copies_intact_blocks_at_the_full_rate`).
The chunkserver cannot simply go faster, because the leader reserves only a k-th of the rate on each source, and on the destination's disk.
Reserving the whole rate there would slow the rebuild of a replica that is damaged throughout, and the leader does not know how many blocks are intact. No fix was built.
