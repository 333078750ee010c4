# A copy at the full rate waited for its timeout if its destination stalled

**Found by** a model that followed [a lead](t3-core-1-lost-destination-blocks-repair.md) in the simulator.

**How it showed.** A copy of 10 s whose destination stalled ended after 38 s, and the repair after 48 s. The reported 91 s were a wrong guess at the effect: in traces, the first repair
had long ended, and the last tasks replaced the stalled disk's own replicas, which starts after a minute. A stalled source was already left after one or two fetch timeouts.

**Cause.** The leader left an unhealthy destination only for tasks at a reduced rate. The stalled disk also refused the cancellation, so the task kept its rate on the source, which may be the only one.

**Fix.** The leader ends a task whose destination reports that it is unhealthy, if another disk can replace it. That counts as an expiry, and later attempts for the chunk wait for their timeout, so a copy
still ends if every destination stalls for a while. A stalled disk accepts a cancellation, and its job then releases the rate.

**Tests.** `StalledCopyTest`. `DestinationThatStallsAfterTheLastFetchIsReplaced`, `ResumedTaskLeavesItsStalledDestination` and `StalledDestinationReleasesTheRateOfALastReplica` failed before the fix.

**Cost and limits.** A stall of more than `chunkserver.stall_timeout` discards a first attempt. A second stalled destination of the same chunk, and a silent one, still take the timeout of the task.
A destination of an earlier release keeps the rate until then.
