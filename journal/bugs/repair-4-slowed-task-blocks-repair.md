# A slowed background task kept its chunks from repair

**Found by** a model that tested repair and overload (`slowed_drain_blocks_repair.py`).

**How it showed.** With `rebalance=1%`, a drain and then a rack loss, 3 to 9 chunks were still in two racks after 120 s, against a bound of
41 to 54 s. The same happened when `repair=1%` was reset to 100%.

**Cause.** A task's rate is fixed at its start, nothing cancelled it, and a chunk with a task is not queued.

**Fix.** Twice a second, the leader compares each running task with the rate to which its chunks are now entitled. If a chunk has lost a rack or
its rate was raised, and a new task would take under half of the remaining time, it cancels the job on the destination. That does not count as
a failure of the chunk. A trim only reads, so its chunks are released and its result is discarded. The rate fraction of a task is not logged,
so a new leader estimates it from the logged rate and the policy.

**Test.** `SlowedTaskTest` covers a drain, a trim and a raised rate, each with and without a failover. Five of its six cases failed without the
fix; a failover ends a trim anyway. The script now repairs in 12.1 s and, with `reset`, 14.4 s (bounds 37.5 and 41.2 s, 21 and 25% idle CPU).

**Cost.** A cancelled copy is repeated from its start. The request has a new field, which a chunkserver of an earlier release ignores.
