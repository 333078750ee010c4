# The last replica was never copied from a slow disk or link

**Found by** a model that tested the core (`last_replica_on_slow_disk_is_never_copied.py`).

**How it showed.** With the only replica on a disk of 0.5 to 3 MB/s, or behind 10 Mbit/s, clients read the file, but every copy failed.

**Cause.** Each attempt requested data at the reserved rate, and each fetch has a deadline of 5 s. On the link, the fetches queued for longer. On the disk, one
read-ahead window of 8 MiB took longer, so the source called its own disk stalled. The next attempt did the same.

**Fix.** From the third attempt on, a copy has at most 16 fetches of 8 KiB outstanding. The source's windows follow that size. Such a copy runs at the rate of its source, and
the [doubled timeouts](repair-6-slow-source-restarts.md) let it end. I rejected halving the rate after each failure: failures have other causes too, and a healthy source
would then be read slowly. An attempt that reaches its timeout no longer lengthens the backoff.

**A first version** passed in simulation, but not the script. The attempts made the disk suspect, and its return erased the chunk's history. The doubled timeout
and the small fetches now outlast that.

**Tests.** `SlowReplicaTest`: `LastReplicaIsCopiedFromASlowDisk`, `LastReplicaIsCopiedOverASlowLink` and `OutageOfTheSourceDoesNotShortenTheTimeoutAgain` failed before the fix.

**Cost and limits.** After two transient failures, a chunk is copied with smaller disk reads, and at most 128 KiB for each round trip. Each attempt still starts at offset 0,
and a new leader starts with the first timeout. A destination of an earlier release ignores the option.
