# An unmount directly after a close fails with EBUSY

**Found by** a model that tested the fix of [the fsync deadlock](t9-clients-0-fsync-deadlocks-with-a-rename.md), which caused it.
An `open` for writing, `close` and `umount2` from one process gave `EBUSY` in 24 of 120 runs.

**Cause.** The `open` starts a lookup of the probe directory, which holds a descriptor of the mount. No request waited for it.

**Fix.** The `close` of a writable descriptor waits for that lookup, until 1 s after its start: the lookup can need the lock of the root.

**Test.** `test_mount_unmount.py`, which fails without the fix.

**Cost.** Only a `close` that overlaps the lookup waits. The lookup runs at most once every 10 s and does not reach the masters.

**Open.** After `O_TRUNC` of a file that has data, the unmount fails in 20 of 40 runs; in 14 before either fix, and in none with release 0.2.0.
The probable cause is a probe of the size that outlasts the request. The test is `unmount_succeeds_directly_after_a_truncation`.

**Attempt, not kept.** For a truncation, `KernelSizes::OfferAttributes` starts a probe before it records the size of its own reply. With the opposite order,
the test passed 5 of 5 runs (200 unmounts). But the omitted probe also updates `verified_size` and `verified_sequence`, on which the placement of writes
and the synchronization of sizes depend. That effect was not tested, and a misplaced write is worse than `EBUSY`.

A model that tested this fix also saw an unmount fail directly after the first `stat` of a subdirectory, in 2 of 12 runs, as with 0.2.0. That lookup starts the
same probe, and no close follows it. No fix was tried, and the case has no test of its own.
