# A pending stripe without a job kept its chunks from being encoded

**Found** by seed 10858 of `rackfs_simulate --variant cold`, which ended with bytes left to encode. The standard class was affected too: the members got no parity until the next failover.

**Cause.** Two masters had full disks and a third was paused, so the leader kept its term but chose no command for 12 s. A job's `StartStripe` timed out, the job ended, and the log chose the command afterwards.
Only the job or a new leader aborts a pending stripe, and its members can join no other.

**Fix.** The reclaimer aborts each pending stripe that no job owns one scan after its start. `StartRepair` has the same window, which the dispatcher already closed by adopting such tasks.

**Test.** `ParityTest.AbortsStripeThatIsStartedAfterTheTimeoutOfItsProposal`.
