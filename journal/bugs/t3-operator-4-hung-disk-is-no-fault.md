# A hung disk stopped being a fault, and could not be drained

**Found by** a model that tested the operator's tools (`hung_disk_disappears_from_faults.py`).

**How it showed.** After another disk of its server had been replaced, `status` and the alerts no longer named a hung disk, and its drain waited
for a listing for ever.

**Cause.** A registration makes all disks of the server unreconciled, and a hung one stays so. Only reconciled disks counted as faulty. The wait came
with [the check for unlisted replicas](operator-3-drain-ignores-unlisted-replicas.md).

**Fix.** A disk that its heartbeat calls unhealthy is a fault in any case. Once the leader evacuates it, a drain treats its unknown content like that of
a failed disk.

**Test.** `DiskHealthTest.HungDiskStaysAFaultAndCanBeDrainedAfterItsServerRegistersAgain` failed in both checks before the fix. The script passes in
both modes.
