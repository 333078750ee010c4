# A late write recreated a moved replica, which was then served

**Found by** a model that tested the servers' guards (`late_write_recreates_moved_replica.py`).

**How it showed.** After a drain and a restart, a write with the old token created the replica again with other bytes, and a
reader with the old location got them.

**Cause.** Tombstones exist only in memory, and the read trusted the new block checksums.

**Fix.** The [comparison with the committed CRC](K8-replica-agrees-only-with-itself.md) refuses such a replica. So does a length
below the committed one, if the running process wrote the file.

**A second fix.** The late write still created a file. If it was shorter than the extent and the server restarted again, it looked like
a prefix from an old disk and was served. A write token now names the boot of each server, and another boot refuses it; the registration of that
boot seals the chunk anyway. Reading the code showed a second way: tombstones last 10 minutes and tokens 15. A token therefore also
has a log index, and creates no replica if a tombstone with a higher index has expired.

**Cost.** A write token grows by about 30 bytes. Masters and chunkservers must both run 0.3.0.

**Tests.** In `OpenReplicaTest`, `ReplicaThatALateWriteHasCreatedIsNotServed` failed before the first fix, and
`TokenOfAnEarlierBootCreatesNoReplica` and `TokenThatOutlivesATombstoneCreatesNoReplica` before the second. The script passes.
