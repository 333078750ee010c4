# Replica choice for hot files

## Problem

In the archive load, the hottest of 32 files gets 18% of the requests. Its readers can choose among three replicas.

Commit 7934d78 has the alternatives. The testbed had 100 Mbit/s hosts, 200 Mbit/s uplinks, 2 MiB chunks and 512 KiB
requests, on a busy machine. Values are the read p99 in milliseconds, one for each seed.

| Choice | Files start as one chunk, 45% load | Files of 8 chunks, 79% load |
|---|---|---|
| The first replica, which would keep a cache warm | 182, 281, 193 | 706, 815 |
| Random | 222, 183, 188 | 639, 1,508 |
| Least (pending reads + 1) x recent latency (kept) | 172, 146, 182 | 472, 910 |

A third round at 79% ran out of CPU and is omitted. The load-aware choice is best in four of the five columns of seeds,
but the spread between seeds is as large as the gain. Chunkservers do not cache, so the first replica has no advantage.

Hot files were not the limit that I expected: at 79% load, 95% of the host links were at most 57% used, and every uplink was
between 75 and 86%. Appends spread a hot file over new chunks within seconds. A file of one chunk that is only read is
limited to three host links; extra replicas for it were not built.
