# A slowed copy whose destination crashed blocked the repair of its chunk

**Found by** a model that tested the core (`lost_destination_of_slowed_copy_blocks_repair.py`).

**How it showed.** During a drain at 1% of the rate, a destination was killed or restarted. Its chunk then stayed in two racks, or in one, for 110 s against a bound of under 10 s.

**Cause.** After a connection error the job may still be running, so the leader held its rate and its chunks for the rest of its nominal duration. Nothing ended that wait.
In a variant, the destination's disk stalled. It then refused the cancellation, and the chunks waited for the timeout of the task, three times its nominal duration.

**Fix.** The wait ends when the destination is unreachable, has a new boot id, or has acknowledged a cancellation. If the destination of a slow task is not healthy, the task
fails at once, and only its rate waits for the job.

**Tests.** `SlowedTaskTest`: `RestartOfItsDestinationEndsACopy` and `StalledDestinationDoesNotDelayTheRepairOfItsChunks`.

**Cost.** Such a task loses its progress if its destination is suspect only briefly.
