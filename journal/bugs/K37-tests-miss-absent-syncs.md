# The tests passed without some syncs

**Found by** a model that reviewed 0.2.0, and a model that tested power cuts.

**How it showed.** With every `fdatasync` of an open replica skipped unless the file had grown, all five power-cut tests passed. The
same was true for the masters' logs.

**Cause.** The power cut shut down ext4, which discards the page cache and the journal. A direct write had reached the loop device by
then, and stayed. Small appends and log records overwrite zeros, so their only protection is the flush of the drive's cache.

**Fix.** `volatile_disk_server` serves the image through FUSE and keeps writes in its memory until a flush. The power cut kills it.

**That was not enough.** The existing tests still passed with both planted bugs. They put all nodes of a rack on one disk, where any
sync flushes the writes of the others. A new test gives each node a disk and cuts the power right after a small append. Its first
version missed the masters' bug, because its last log record happened to extend the file.

**Tests.** `test_last_small_append_survives_with_a_disk_per_node` failed in 3 of 3 runs with each planted bug, and passed 3 of 3
without. `test_power_cut_discards_an_unsynced_direct_overwrite` was an expected failure before.

**The default simulation** missed two [planted bugs](../reviews.md#planted-bugs) in deferred syncs, which only the variant `streams` found. Every
fourth default seed is now a stream scenario with slow syncs, most of them deferred. Of seeds 1 to 100, 11 failed if the reply to a deferred frame
counted as durable, 8 if it did so only at the end of a burst, and none without a planted bug.

**The audit** in `tests/audit/` kept using the shutdown of ext4 for a while, and now has the same disk. No bug was planted for it. The disk ignores discards, so its images no longer shrink.
