# A slowed copy whose destination crashed blocked the repair of its chunk

**Found by** a model that tested the core (`lost_destination_of_slowed_copy_blocks_repair.py`).

**How it showed.** During a drain at 1% of the rate, a destination was killed or restarted. Its chunk then stayed in two racks, or in one, for 110 s against a bound of under 10 s.

**Cause.** After a connection error the job may still be running, so the leader held its rate and its chunks for the rest of its nominal duration. Nothing ended that wait.
In a variant, the destination's disk stalled. It then refused the cancellation, and the chunks waited for the timeout of the task, three times its nominal duration.

**Fix.** The wait ends when the destination is unreachable, has a new boot id, or has acknowledged a cancellation. If the destination of a slow task is not healthy, the task
fails at once, and only its rate waits for the job.

**Tests.** `SlowedTaskTest`: `RestartOfItsDestinationEndsACopy` and `StalledDestinationDoesNotDelayTheRepairOfItsChunks`.

**Cost.** Such a task loses its progress if its destination is suspect only briefly.

**A later lead** was that a task that a new leader has resumed still waits for its timeout. One simulated schedule of a repair at the full rate (seven servers, 16 chunks,
task timeout 45 s) did not differ with a failover. The task ended within 0.4 s of a kill or power cut of its destination, which restarted, and the repair after 18 s, as without the fault.
When the disk of its source or destination stalled for good, the repair took 91 s with either leader; the task of the stalled destination ended after 37 s, or 40 s with the failover.
The slow copies of a short repair's plan were not tried. `is_concurrent` is not logged, so by the code a new leader waits for their timeout if the destination stalls.
