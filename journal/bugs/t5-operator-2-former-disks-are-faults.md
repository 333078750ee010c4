# `status` reported disks that had been replaced or removed

**Found by** a model that tested the operator's tools.

**How it showed.** When a replacement disk failed, it counted once more for each predecessor. After `drain --cancel` of a rack, each disk that had
ever been drained and removed from it was a fault.

**Cause.** The record of a disk stays. It counts as replaced only while a disk at its path works, and as removed only while it is marked as draining.

**Fix.** A path of a server is at most one fault. Heartbeats name the configured paths without a working disk, and a cancellation for a server or rack keeps the
mark of an absent disk whose path is not among them.

**Rejected.** Sparing all failed disks would hide one that failed during the drain. Storing which drain marked a disk needs a feature level, and still cannot tell
that failure from a removal.

**Tests.** `ReportTest.FailedReplacementOfADiskIsOneFault`, `DrainTest.CancellationRestoresTheFaultOfAFailedDiskButNotOfARemovedOne` and
`test_cancelled_drain_reports_no_removed_disk` failed before the fixes.

**Cost and limits.** Three bytes in each heartbeat, and four for each failed disk. If the leader has never heard the server, or that runs an earlier release, its
absent disks count as failed after a cancellation.
