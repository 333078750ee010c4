# After a failover, a last replica waited for the copies of a short repair

**Found by** the model that built the [cancellation for a last replica](last-replica-waits-for-short-repair.md), as its limit.

**How it showed.** In the simulator, the leader and then a source were killed during a plan. The chunk had one replica for 5.4 copy times.

**Cause.** The log does not record which tasks form a plan, so a new leader cancelled none.

**Fix.** Unless repair is slowed, a last replica can cancel every resumed task that has the form of a planned copy: one source, and one chunk that lacks a rack.
The chunk then had one replica for 0.7 to 2.1 copy times with 20 of 20 seeds.

**Rejected.** A flag in the log would help only at feature level 3.

**Cost.** A slow task of a long repair can have the same form. A last replica then cancels it too, and pauses scheduling for 1 s, once for each failover.

**Test.** `LastReplicaPrecedesTheCopiesOfAnEarlierLeader` failed before the fix.
