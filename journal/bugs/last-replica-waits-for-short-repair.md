# A last replica waited for the concurrent copies of a short repair (partly open)

**Found by** the model that built [those copies](K16-repair-exceeds-bound.md), as their cost. I reproduced it in the simulator.

**How it showed.** During a plan of four copy times, a server with another replica of a lost chunk was killed. The chunk had one replica for 3 to 6 copy times (M6).

**Cause.** The plan reserves every uplink until its end, so a last replica got only a gap, or continued its own slow copy.

**Fix.** Once for each plan, a last replica cancels the plan's copies that need more than two further copy times, and its own slow copy. Scheduling pauses for 1 s, until their rates are free.
The chunk then had one replica for under two copy times with 30 of 30 seeds, not counting other last replicas that preceded it.

**Tests.** Both of `LastReplicaTest` failed before the fix.

**Rejected.** Halving the rates instead would keep the progress. But rates are logged only at the start, so a new leader would restore them beside the added task, and exceed the cap of an uplink.

**Cost.** The cancelled copies lose their progress, which can be up to four copy times, unless they [restart on the same disk](cancelled-copies-lose-progress.md). With a fault early in the plan, the whole repair took about as long as before: 5.5 to 6.6 copy times, against 5.9 to 7.8.
A damaged source has the same effect as a lost one.

**Remains.** A chunk that loses only one replica has the priority of the plan's chunks, and follows them. A change of the leader has [its own fix](last-replica-waits-for-resumed-repair.md).
