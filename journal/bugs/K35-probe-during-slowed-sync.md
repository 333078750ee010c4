# The simulator demanded a write while a slowed sync was still running

**Found by** a run of 500 fresh seeds of the `streams` variant ([simulation.md](../simulation.md)).

**How it showed.** At release 0.2.0, `rackfs_simulate --seed 500394 --variant streams` reports "service did not return".

**Cause.** The test was wrong. A slow-disk fault multiplies the latency of a sync that starts during it, so a fault of 81 ms left a sync of over
two minutes. The cluster has three disks and correctly refused writes meanwhile, but the probe after the faults retried for only a minute.

**Fix.** In a cluster of exactly three disks, the probe retries until 5 s after the end of the last slowed operation, if that is after its minute.
The limit of three minutes for the step stays. A cluster with a spare disk must still serve within the minute. Delaying the probe instead would
have changed the schedules of passing seeds, and excused clusters that can avoid the disk.

**Check.** A model that did not write the change agreed that the old test was wrong, but found the first version less strict than possible: it allowed
the latest time at which a slowed sync could have ended, even if none had begun. The disk now records the actual end, as that model proposed.

**Test.** Built from 0.2.0, the seed fails without this change and passes with its first version, including the final verification of the files. It is not pinned:
later changes gave it another schedule, which passes either way.
