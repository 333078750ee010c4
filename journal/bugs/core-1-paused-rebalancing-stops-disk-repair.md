# Pausing rebalancing stopped the repair of hung and quarantined disks

**Found by** a model that tested the core of 0.2.0 (`paused_rebalance_stops_disk_repair.py`).

**How it showed.** After `background --set rebalance=0%`, two unusable disks left chunks in one readable rack for ever, with repair at 100%.

**Cause.** A disk that is heard but unusable is drained, and its replicas still counted as racks. Its copies therefore had the priority and the rate
of an operator's drain, behind all repair, and stopped under mass silence even for a last replica.

**Fix.** The leader marks such a disk as evacuated, and its replicas do not count when the priority is chosen.

**Remains.** The evacuation still starts only after twice the dead timeout, also for a chunk with two such disks.

**Test.** `DiskHealthTest.QuarantinedDiskIsRepairedWhileRebalancingIsPaused` failed before the fix.
