# Refusing an overload that many clients cause together

## Problem

At a quarter above its capacity during a repair, the main job had appends that waited 77 s and reads that waited 33 s.
`overload_benchmark 800` simulates that run, and reproduced it: goodput 580 MB/s, p99 46 s, maximum 66 s, and refusals after up to 47 s.

The backlog limit of the client could not act:

- It counts operations of one client, and first refuses at three times 16. The benchmark has 32 clients, which start 2 appends a second on average,
  so 48 pending ones are 27 s of work. At that rate, half a second without a completion is normal, and was excused as an outage.
- The benchmark reads through `OpenReadStream`, which was exempt.
- The servers did refuse, once 96 MiB were queued. The client retried those refusals from a budget of 1,024, which such a slow client never exhausts.
  A refused write then asked for a credit, and so joined the queue of streams, which may last 20 s.

Dense servers are the opposite case, by reading the code: their clients are three times faster, and one hot disk, on which reads waited up to 12 s in the
simulation at 1,500 MB/s, collects 48 pending operations within seconds. The client then refuses requests for idle disks as well.

A count is the wrong unit, and one client is the wrong scope: each of 50,000 clients can have a single request pending.

## Options

| Option | Verdict |
|---|---|
| Each client refuses with a probability that follows its own latency | Not built. A client with one request a second learns too slowly, and one slow disk would refuse everything |
| Refuse when the disk's expected wait is long | Not built. Streams keep that wait at a second or more, and would exclude requests for good |
| Make the servers' existing refusals final | Not built. They come after the payload has crossed the link, and for each piece, so admitted work would be wasted |
| Announce each request to its replicas, and limit the pending ones of each disk (chosen) | One small round trip. No change to the data path |

The limit is a base plus the requests that complete in a target time, so it needs no model of the hardware. Reads and writes have separate
limits: a write needs room on three disks, and would lose to reads under one. A request stays pending until the client releases it, so waits on links count too.
A disk refuses only while it or its link is busy, because clients with slow links have long requests without overloading anything.

## Tuning

Simulated, reference hardware, 5 s before and 45 s after a rack loss, one seed for each cell. Cells are goodput in MB/s and the p99 in seconds.

| Base and target: reads; writes | 800 offered | 1,300 | 3,200 | Refusals at 560 |
|---|---|---|---|---|
| 10, 0.3 s; 6, 0.5 s | 645, 2.9 | 666, 3.2 | 703, 2.7 | None at 540 |
| 8, 0.2 s; 4, 0.4 s | 668, 1.8 | | 706, 1.5 | 9 |
| 6, 0.2 s; 3, 0.3 s | 679, 1.6 | 776, 1.3 | | |
| The second, and a refused write tries another chain | 660, 1.8 | 680, 1.6 | 688, 1.6 | 2; 119 with another seed |

Goodput rises under lower limits partly because reads, which cost a third, replace writes. In all rows the p99 comes from the first ten seconds; later it is near 1.3 s.

Refusals below the capacity came from Poisson peaks and from the seconds after the rack loss. The first one therefore needs a flood, three times the limit,
or an excess of 3 s with a request older than 1 s. That left between 0 and 80 of 6,700 requests refused at 560 MB/s, in runs whose p99 was 0.9 to 1.5 s.
Suspending refusals for 2 s after a server had failed to answer removed most of them, but raised the p99 at 800 MB/s from 1.8 to 3.7 s, and was dropped.

Counting twice the fair number of each other team's requests refused 32% of the lightest team's requests beside 52% of the busiest's, so it is now the fair number.

The onset of a flood looks like a burst. The backlog limit then kept the client below that depth, so it stayed exempt and uncounted, and in `bench overload write` the other team
got 20% instead of half. A refusal by the backlog limit now ends a burst.

## Real processes

One run on an idle machine, in steps of 15 s during a repair (`run.py --scenario overload --file-mib 512`), before the change below:

| Offered, MB/s | Goodput | Admitted: p99; maximum | Slowest refusal |
|---|---|---|---|
| 700 | 625 | 1.4; 2.4 s | 0.35 s |
| 1,120 | 610 | 1.3; 2.1 s | 0.28 s |
| 2,800 | 638 | 1.5; 2.2 s | 0.40 s |

But three of six headline runs, at 513 and 540 MB/s, had 2 to 7 refused writes, although their p99 was under 0.9 s. The first refusal of a write now needs 1.75 times as many
pending. Simulated, that ended the refusals at 560 MB/s, and raised the p99 at 1,300 from 1.5 to 3.2 s. The factor therefore lapses for 30 s once the disk has refused a read or a write, which gives 2.2 s
there, and 1.8 s through a whole repair at 800. The excess comes from the ten seconds in which the overload begins and the rack fails; later intervals have 1.1 to 1.7 s.

With that, one run of `run.py --file-mib 384 --degraded 800` on a busy machine had a goodput of 675 MB/s, a p99 of 1.7 s, a maximum of 4.5 s and refusals within 0.6 s, and the repair met its bound.
One at 540 MB/s had no refusal and a p99 of 0.89 s.
