# The simulation demanded a deletion from a stalled disk

**Found by** a run of 1,500 new seeds: `rackfs_simulate --seed 930660`.

**How it showed.** "replica remains after purge" at 228 s, three minutes after the purge.

**Cause.** The test was wrong, [as for reads](simulation-reads-during-two-slowed-disks.md). A slowdown of 9 s kept the disk busy until 245 s. Its replicas were gone within 4 s of that.

**Fix.** The check lasts until 20 s after the last slowed operation, if that is later than its three minutes.

**Cost.** Only such runs get more time.

**Test.** The seed failed before the fix and passes with it. It is not pinned, because later changes alter its schedule.
