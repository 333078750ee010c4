# The simulation demanded a deletion from a stalled disk

**Found by** a run of 1,500 new seeds: `rackfs_simulate --seed 930660`.

**How it showed.** "replica remains after purge" at 228 s, three minutes after the purge.

**Cause.** The test was wrong, [as for reads](simulation-reads-during-two-slowed-disks.md). A slowdown of 9 s kept the disk busy until 245 s. Its replicas were gone within 4 s of that.

**Fix.** A disk that is still stalled near the end of the three minutes has until 20 s after the last slowed operation. The first version extended the limit of the whole check,
which a model that reviewed it rejected: a stalled disk could then have blocked the deletions of the others.

**Cost.** Only such disks get more time.

**Test.** The seed failed before the fix and passes with it. It is not pinned, because later changes alter its schedule.
