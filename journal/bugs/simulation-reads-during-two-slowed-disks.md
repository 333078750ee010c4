# The simulation demanded a read while both intact replicas were stalled

**Found by** a run of new seeds: `rackfs_simulate --seed 924712`.

**How it showed.** The faults ended at 19 s, and a read of the final verification timed out at 117 s.

**Cause.** The test was wrong. An operation that starts during a 1,000-fold slowdown keeps its duration, so two disks were busy until 143 and 182 s.
The third replica was damaged. The system's answer, `Unavailable`, was correct. The verification [waited](simulation-reads-during-slowed-start.md) for
slowed operations only if a rack was lost.

**Fix.** The verification starts once fewer than three racks are lost, damaged or in a slowed operation. That also removes the wait where a rack is lost and only one other
is affected. Ending the operations with their fault was rejected, because it would remove the longest stalls from all seeds.

**Cost.** The faults, the reads and their checks are unchanged. With three affected racks, the reads start later even if every chunk has a usable replica. A model that
reviewed the change found that acceptable.

**Test.** `simulation_slowed_disks` runs the seed, which failed before the fix. A later change can alter its schedule.
