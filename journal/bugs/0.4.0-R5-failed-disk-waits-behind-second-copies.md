# Chunks whose only replica was on a failed disk waited behind second copies

**Found by** a model that ran a workload with disk faults.

**How it showed.** Such chunks waited 105 s, although the disk was still readable.

**Cause.** They have the priority of a last replica, like chunks with one good replica, and within a priority the longest backlog goes first. By reading, a fetch that expired in the queue of that disk was also reported as a loss.

**Fix.** Within a priority, a failed disk is served first. An expired fetch stays a transient error.

**Options.** A further priority would have to be treated like that of a last replica everywhere else.

**Test.** `RepairSchedulerTest.ServesAFailedDiskBeforeOtherLastReplicas`. The second change has no test, because the caller of such a fetch normally times out before the reply.

**Cost.** None known.
