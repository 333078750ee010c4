# Clocks that were wrong in turn ended a retention lock

**Found by** a model that reproduced the documented limits (`clocks_that_are_wrong_in_turn_end_a_lock.py`).

**How it showed.** A follower whose clock was 40 days ahead was killed, and the leader's clock jumped within a second. A file with a lock of 30 days could be purged, also 20 s later.

**Cause.** The sample of a stopped master counts for one second, so the two clocks formed a majority. The resulting wrong time then stood in for the absent clock without a limit.

**Fix.** `ClusterClock` adopts a step of over a second only after it has lasted for twice the lifetime of a sample. Meanwhile the bounds include the times before and after the step, so nothing expires early.

**Rejected.** Taking the extremes of the last seconds needs no threshold, but the jitter of the samples would then widen the bounds at all times.

**Cost.** The cluster follows a correction of a majority of its clocks two seconds later.

**Remains.** Masters that start with one wrong clock while another master is down cannot tell which clock is right. They extend locks and the trash, which is the safe side.

**Tests.** `WrongClockTest.ClocksThatAreWrongInTurnDoNotEndRetentionLock`, `ClusterClockTest.AdoptsAStepOnlyAfterItHasOutlastedTheSamples`.
