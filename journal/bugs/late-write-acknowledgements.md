# A stream's frames were acknowledged only at a later event

**Found by** a model, in the trace of a simulated stream on dense servers.

**How it showed.** The three bursts of a chain's window were acknowledged together, so the disks idled until the next ones arrived. No result was wrong.

**Cause.** `ReplicaWriter` did not wake the waiters of `WaitUntilWritten()` after a batch. They woke at the end of the next burst, after a sync, or when the writer became idle.

**Fix.** It wakes them if more than one burst is unsynced. [Simulated](../single-writes.md#changes), a stream on dense servers gains a quarter.

**Test.** `ReplicaWriterTest.ReportsAWrittenBatchWhileLaterOnesAreQueued`.

**Rejected.** Waking them after every batch also changes short requests, which wait for their sync anyway. In `ExcessIsRefusedIfOneLinkLimitsManyDisks` at 1.25 times the capacity, it raised
the mean p99 of twelve seeds from 2.02 to 2.14 s. That test has little margin in either case: its seed gave 1.98 s against the limit of 2 s, and five of the twelve exceeded the limit without any change.
