# A slowed copy whose destination crashed blocked the repair of its chunk

**Found by** a model that tested the core (`lost_destination_of_slowed_copy_blocks_repair.py`).

**How it showed.** During a drain at 1% of the rate, a destination was killed or restarted. Its chunk then stayed in two racks, or in one, for 110 s against a bound of under 10 s.

**Cause.** After a connection error the job may still be running, so the leader held its rate and its chunks for the rest of its nominal duration. Nothing ended that wait.

**Fix.** The wait ends when the destination is unreachable, has a new boot id, or has acknowledged a cancellation.

**Test.** `SlowedTaskTest.RestartOfItsDestinationEndsACopy`.
