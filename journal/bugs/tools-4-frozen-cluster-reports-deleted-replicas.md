# A frozen cluster reported deleted replicas as good

**Found by** a model that tested the operator's procedures (`frozen_cluster_reports_deleted_replicas.py`).

**How it showed.** A file was purged after a backup. Between the restore and `accept-restore`, `fsck` exited with 0 for it.

**Cause.** The restored state says that the disks are reconciled, and only the acceptance clears that.

**Fix.** Until the acceptance the masters flag each replica in a report as unconfirmed, and `fsck` then asks its chunkserver.

The first version left the replicas of a restarted chunkserver `suspect`, because a frozen cluster reconciles no disk. In the usual procedure `fsck`
then called every file lost, which a model that tested the procedures found (`frozen_fsck_reports_every_file_lost.py`).

**Rejected.** Giving the replicas the state `suspect`, or a new one. `fsck` would then call every file lost, and `--deep` would skip them.

**What remains.** `checksum` returns the committed CRC32C of such a file, and `fsck` of an earlier release trusts the masters.

**Test.** `RestoreDataTest.FrozenClusterDoesNotReportDeletedReplicasAsGood`.
