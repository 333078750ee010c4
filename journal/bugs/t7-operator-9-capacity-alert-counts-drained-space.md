# No low-space warning preceded the refusal of writes

**Found by** a model that tested the operator's tools. With one of four racks drained, writes were refused at 26% of free raw space.

**Cause.** `RackfsCapacityLow` counted the free space of drained and unhealthy disks, and space of large racks for which two other racks have no match.

**Fix.** The rule compares the usable free space, three times `rackfs_cluster_available_file_bytes`, with the sum of that and the used space. It needs no new metric,
so it also works with masters of 0.2.0.

**Rejected.** A comparison with the raw capacity would fire on an empty cluster with unequal racks.

**Cost.** After 15 minutes with fewer than three writable racks, this warning accompanies `RackfsWritesRefused`, whatever the cause.

**Test.** The drained rack in `test_fault_fires_exactly_its_alerts` failed before the fix.
