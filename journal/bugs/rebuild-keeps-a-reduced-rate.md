# A rebuild kept the reduced rate at which it had started

**Found by** a model that tested background work. After `repair=5%` was set to 100% again, the running rebuilds took 200 s instead of 10 s. 0.4.0 has it too.

**Cause.** The dispatcher restarts a task if its chunk's priority now has a higher rate, but a chunk without a source has no priority in the tracker.

**Fix.** A rebuild uses the priority of its own request.

**Test.** `RebuildRateTest.RebuildFollowsARaisedRate`.

**Limit.** The log does not say that a task is a rebuild, so one that a later leader has adopted still keeps its rate.
