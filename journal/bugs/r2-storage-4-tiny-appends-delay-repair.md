# Copies of tiny appends expire and start again (partly fixed)

**Found by** a model that tested the [fix of the disk's cap](K18-repair-exceeds-disk-cap.md), which caused it (`tiny_appends_delay_repair.py`).

**How it showed.** 24 chunks of 3,000 appends of 100 bytes, on disks of 15 MB/s, took 132 s to repair, and none was complete after 45 s. The bound for their
sectors on one disk is 108 s. Before that fix they took 7 s, far above the cap.

**Cause.** A source pays for sectors, but the leader sizes a task and its timeout by payload. The chunks of a task also took turns, so none was complete at its timeout.

**Fix.** At most three ranges of a job continue after a short reply, so its chunks complete in order. The first is now complete after 10 s, and all after 116 s.

**Failed attempt.** Not counting the timeout of a task that has completed a chunk took 133 s, because the timeout then never doubles.

**Remains.** An attempt still expires, and the chunk that it was copying is repeated. Six chunks of 9,000 appends take 133 s, as before, against 83 s. The masters
do not know the size of a replica's file. I kept the cap, which matters more than the bound.

**Tests.** `PacingTest.ChunksOfTinyAppendsCompleteInTurn` failed before the fix. The expected failure `test_copy_of_tiny_appends_does_not_expire` shows the rest.
