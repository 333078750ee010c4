# Appends on shaped links

## Problem

At 79% of the link roofline the p99 was 1.1 to 1.4 s, above the limit of 1 s, although a closed loop reached 92% (203 of
221 MB/s). The uplinks were evenly used (75 to 86%). Appends were the tail: a record of one frame waits in three queues, one
after another, because a replica forwards only whole frames.

Commit 7934d78 has the alternatives. The testbed had 100 Mbit/s hosts, 200 Mbit/s uplinks and 512 KiB requests, on a busy
machine. Values are milliseconds for seeds 1 and 2; a third round ran out of CPU and is omitted.

| Design | p99 of all | Append p99 | CPU s/GiB, seed 1 |
|---|---|---|---|
| Chain, one frame | 1,102, 1,358 | 1,436, 1,578 | 20.4 |
| Chain, four frames (chosen) | 803, 752 | 1,001, 928 | 23.2 |
| Chain, placement by the best of 8 copysets instead of 2 | 1,068, 1,188 | 1,331, 1,712 | 20.2 |
| Client fan-out | 341, 864 | 383, 1,043 | 16.2 |

More placement choices gain nothing, since the load is already even.

Fan-out looks best only because the testbed's clients have an unlimited link outside the storage racks: it moves two of
the three copies off the uplinks' outgoing direction. With the client on a 200 Mbit/s link, `rackfs put` of 48 MiB ran at
21.9, 22.3 and 21.6 MB/s through a chain, and at 7.8, 7.9 and 7.9 MB/s with fan-out. The chain stays.

An atomic write is now split into at least four frames of at least 256 KiB. Records of 4 MiB and more, and streams, are
framed as before.
