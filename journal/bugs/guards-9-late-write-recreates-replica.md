# A late write recreated a moved replica, which was then served

**Found by** a model that tested the servers' guards (`late_write_recreates_moved_replica.py`).

**How it showed.** After a drain and a restart, a write with the old token created the replica again with other bytes, and a
reader with the old location got them.

**Cause.** Tombstones exist only in memory, and the read trusted the new block checksums.

**Fix.** The [comparison with the committed CRC](K8-replica-agrees-only-with-itself.md) refuses such a replica. So does a length
below the committed one, if the running process wrote the file. The late write still creates a file, which reconciliation deletes
as an orphan.

**What remains.** If the late write is shorter than the reader's extent and the server restarts once more before the orphan is
deleted, the file looks like a prefix from an old disk and is served.

**Cost.** None.

**Tests.** `OpenReplicaTest.ReplicaThatALateWriteHasCreatedIsNotServed` failed before the fix. The script passes.
