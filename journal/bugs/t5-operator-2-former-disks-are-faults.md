# `status` reported disks that had been replaced or removed

**Found by** a model that tested the operator's tools.

**How it showed.** When a replacement disk failed, it counted once more for each predecessor. After `drain --cancel` of a rack, each disk that had
ever been drained and removed from it was a fault.

**Cause.** The record of a disk stays. It counts as replaced only while a disk at its path works, and as removed only while it is marked as draining.

**Fix.** A path of a server is at most one fault.

**Test.** `ReportTest.FailedReplacementOfADiskIsOneFault` failed before the fix.

**What remains.** The cancellation, for which no fix was built (`cancelled_drain_reports_no_removed_disk`). The state does not record which drain
marked a disk, so sparing all failed disks would hide a real fault. A fix needs that as a stored field. Draining the disk again ends the report.
