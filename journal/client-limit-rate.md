# The rate of the clients' limit beside a repair

## Problem

With 12,000 servers at half of the links' limit, a repair multiplied the p99 by six ([the bug](bugs/0.4.0-limits-6-one-copy-slows-all-clients.md)).
[The limit](repair-on-fifo-links.md) sized its windows for a server's equal share of the uplink. That is right only if all servers of a rack send at once. At half load, a few of 60 do.

I reproduced it with 300 real chunkservers on one machine: five racks of 60, hosts of 40 MB/s, uplinks of 60 MB/s with FIFO queues of 20 ms, and requests of 4 MiB, 70% reads, at half of the capacity.
One rack is lost, and its repair takes its whole share of every uplink for 32 s, which is harder than at the full count. Each row is **one run**, with 1 to 29% idle CPU. The p99 without a repair was 0.48 and 0.50 s.

| Variant | p99 during the repair, s | Repair, s; bound |
|---|---|---|
| Before | 3.24 | 32; 32.4 |
| No limit at all | 0.88 | 32; 32.4 |
| Each stream's window follows its delivery rate times 4 ms, above the old window | 2.14 | 32; 32.4 |
| The same, above a window for the [measured estimate](bandwidth-estimate.md) | 1.73 | 32; 33.8 |
| **The rate starts at the host link's, and each loss halves it down to that estimate** | **0.74** | 32; 32.4 |

So the ratio fell from 6.4 to 1.5, and the rest is the repair's own quarter of the links. The goal of 1.3 is out of reach in this case, since it is 1.8 without any limit.

- **I expected a delay-based window to suffice.** But only servers that have lost a packet are limited. The others fill the queue, so a stream that yields to delay falls to its least window, and an append needs three such hops.
- **The estimate alone was not run.** By arithmetic it offers a server 3 MB/s here, and 1.6 MB/s in the original script, against the old 1 MB/s. It is the floor instead.
- **Enabling the limit only on a full uplink** was rejected on paper. A second holds 14 requests, so the utilization would cross any threshold that also covers saturation by reads for much of the time. It now only stops the recovery.

On a full uplink the floor is the equal share, as before. The testbed's hosts have three times that, so its windows are the old ones after the first loss.

## Round trips

A slice waits for its acknowledgement only until its timeout, and a receive window holds 16 ms of the rate. After one loss, a peer within 16 ms therefore keeps half of the clients' part of the host link, and a read a quarter.
`OneLossLeavesHalfOfTheHostLinkEvenToADistantPeer` shows that. This kernel has no `netem`, so no real run had a long round trip.

## Cost

A server of a large rack needs several losses to reach the floor. With six racks of 20 servers, hosts of 100 Mbit/s and saturated uplinks of 160 Mbit/s, at a load average above 250, one run each:

| Load, of the roofline | Before: repair; bound, s | After | Peak before; after, % |
|---|---|---|---|
| 0.75 | 15.9; 13.9 | 16.3; 13.5 | 22.9; 22.9 |
| 2 | 14.2; 13.0 | 16.0; 14.1 | 22.8; 22.6 |

**Both versions miss the bound there**, the new one by 0.7 s more. The uplinks stayed 100% busy, probably because the least window of 8 KiB for each stream exceeds the queue.
Six runs with an open loop of a thread for each request were starved of CPU, and only suggest the same: all missed the bound by over half, and the new rate had 1.2 to 3.7 times the drops.
In the worst pair, the repair was unfinished after 46 s, against 30 s before. Halving twice on a full uplink is untried.
