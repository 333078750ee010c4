# Two concurrent drains left two racks

**Found by** a model that tested the operator's procedures (`parallel_drains_stop_writes.py`).

**How it showed.** With four racks, two `drain` commands that started together were both accepted, and all writes were refused.

**Cause.** Each counted the remaining racks before the other was applied.

**Fix.** The leader starts one drain at a time, which works at every feature level. Polls do not wait.

**Test.** `DrainTest.ConcurrentDrainsLeaveThreeRacks` fails without the fix.
