# The last clock sample of a stopped master ended retention locks

**Found by** a model that tested the masters (`stale_clock_of_stopped_master.py`).

**How it showed.** One master's clock jumped ahead, and the master was stopped and corrected. When a second clock jumped later, a file with a
30-day lock could be purged and the trash expired, although only one clock was wrong at any time.

**Cause.** A master extrapolated its last sample of an unreachable peer without a limit, so the two faults formed a majority.

**Fix.** Only samples of the last second count. The previous cluster time, which was valid, stands in for each absent clock: its lower bound
when the lower bound is computed, and likewise the upper. A majority of current clocks still overrides it.

**Rejected.** Simply dropping old samples is safe for locks, but then one wrong clock shifts the time whenever a master is down, which
the extrapolation had prevented.

**Remains.** Two clocks that are wrong within the same second count as wrong together.

**Tests.** `WrongClockTest.LastSampleOfAStoppedMasterDoesNotEndRetentionLock` and `ClockThatJumpsBackWhileAMasterIsDownDoesNotShiftTheTime` failed before the fix.
