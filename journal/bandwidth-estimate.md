# One estimate of a chunkserver's bandwidth

## Problem

Admission, the client limiter and the cache each took the lower of a server's equal shares of its host link and of its uplink. With 60 servers behind 60 MB/s that is 1 MB/s,
even in an idle rack, where the server could send 40.

## Options

| Option | Verdict |
|---|---|
| Each server infers congestion from loss or delay | Not built. An idle server learns nothing, and no server can tell its own link from the uplink |
| New counters for each direction, and for peers in other racks | Not built. A server does not know the rack of a client, and cannot see clients in its rack that use other racks |
| The leader sums the counters when it refreshes servers | Not built. It sees them a second late in a large cluster, and not at all during a failover |
| Every master sums the existing counters of each rack as heartbeats arrive (chosen) | Two hash lookups and one exponential for each heartbeat of a busy server; not measured. Servers of 0.4.0 are counted too |

The sum is one number: bytes read for clients, written for them, and written by repairs. With 70% reads and clients in the racks, that is the load of each direction.
With clients elsewhere it is 1.6 for a true 1.3 outwards. Traffic within a rack also counts, so the error is mostly on the low side of the bandwidth.
It omits the fetches of encoding jobs, and the excess of a rack that has more clients than the others.

A server is offered its own rate plus half of what the rack leaves below 90% of the uplink. Above 90% its rate is scaled down in proportion. It always gets its equal share, and at most
its host link. All servers are offered the same idle part; if they take it, TCP shares the uplink until the next reply, which is up to 2 s later with 8,000 servers or more.
A reply of 0.4.0 has no sum, and the server then keeps its equal share.

## What it gains

By itself nothing, because it changes no limit. [The client limiter](client-limit-rate.md), [admission](request-admission.md) and [the cache](popular-files.md#oversubscribed-uplinks) use it.

**A wrong guess** was that the cache should simply be paced at this estimate. That was better than the equal share, but worse than the host's rate: a rack at 65% leaves each server
5 MB/s, at which a segment takes 200 ms, while TCP would carry the burst. The cache therefore uses the estimate only on a full uplink.

The longer reply changed the simulated schedules, and `EncodingAdvancesWhileReadersSaturateTheServers` failed its precondition. That was the read rate of a single second, which was 9 to 37 MB/s
over 20 seeds against a required 12. It now requires the same of the mean during the whole encoding, which was 17 to 22.
