# A slowly failing region stayed "good", and stopped the scrubbing of its disk

**Found by** a model that tested the core (`unreadable_tail_stops_scrubbing.py`, `slow_disk_stops_scrubbing.py`).

**How it showed.** The last 2 MiB of a replica failed after 3 s for each read. Neither it nor a bit flip in another replica of the disk was found in three periods.
On a disk with 2.5 s for each operation, a flip was not found in five.

**Cause.** Without the index, a chunkserver tested every sector for a header, under the chunk's lock, and reported the damage only afterwards. The leader
repeated a batch whose reply was late, with the same cursor and timeout.

**Fix.** A damaged index, or the first slow bad sector, is a finding before the scan continues. The scan finds the end of a slowly failing region by probes at growing
distances and bisection. The leader treats the replicas of a late batch as unverified, moves on, and tries them one at a time. Each timeout of such an attempt now doubles the whole
timeout. It used to halve the rate, which added almost nothing for a small replica.

**Cost.** In a file without an index, a record between two slowly failing regions can be skipped with them. Sectors that fail in under a second are still tested one by one, after the report.

**Tests.** `DiskHealthTest.SlowlyFailingEndOfAReplicaIsReportedAtOnceAndSkipped`, `RecordsAfterASlowlyFailingRegionOfAnOpenReplicaStayReadable` and
`ScrubDeadlineTest.PassContinuesAfterABatchWhoseReplyIsLate` fail without the fix. The first script finds both replicas after 12 s, and the second its flip after 265 s. That exceeds its
default limit of 200 s: 60 replicas of four operations each take at least 150 s on that disk.
