# `fsck` counted replicas on unhealthy disks as good

**Found by** a model that tested the operator's procedures (`fsck_counts_unhealthy_disks.py`).

**How it showed.** With two quarantined disks, `status` reported data at risk and advised `fsck`, which named nothing.

**Cause.** A lookup described a replica from the logged state and the server's silence. A disk's health is only in its heartbeats.

**Fix.** A replica on a disk that the latest heartbeat reports as unhealthy is `unhealthy`, and counts as no rack. Readers also try it last.

**Regression of the first version.** It called these replicas `suspect`, which `fsck --deep` does not read, so a readable file was reported as lost. A
model that tested the fix found that (`fsck_reports_readable_file_as_lost.py`; now `DeepCheckReadsReplicasOnQuarantinedDisks`).

The second version sent a new state name, which clients of 0.2.0 would have taken for a loss; two testers saw that by reading. The state on the
wire stays `good`, with a flag beside it.

**Cost.** A lookup scans the heartbeat's disks for each replica. That was not measured.

**Test.** `DiskHealthTest.FileCheckDoesNotCountAReplicaOnAQuarantinedDisk` failed before the fix.
