# A mount with many open files exceeded `memory` and discarded writes

**Found by** a model that tested the clients and connectors.

**How it showed.** One thread wrote 1 MiB to each of 500 open files over a slow link. The mount took about 600 MiB with `memory = "128MiB"`, and half of the files failed on `close` although the cluster was healthy.

**Cause.** Each file could hold 4 MiB and one pending call outside the client's budget, so the program got no backpressure. Those calls queued for memory with a deadline from their arrival, although the queue advanced.

**Fix.** `WriteBudget` counts those bytes for all files. Above an eighth of `memory`, a `write` hands its file's bytes to the client and waits until that has taken them. It never waits for another file's buffer, whose write-back
can need other locks. The timeout of `MemoryQueue` counts from the last advance of the queue.

**Tests.** `test_writes_wait_for_memory` and `TimeoutCountsFromTheLastAdvanceOfTheQueue`.

**Cost.** While the budget is exceeded, writes are not coalesced in the mount, and each `O_APPEND` write waits for its commit.
