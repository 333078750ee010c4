# A quarantined disk kept acknowledging writes

**Found by** a model that followed up other testers' leads (`quarantined_disk_acknowledges_writes.py`).

**How it showed.** A writer whose chunk was open on the disk got 40 of 40 writes acknowledged by it after `status` had named it.
None was intact there.

**Cause.** The quarantine only made the heartbeat report the disk as unhealthy, which stops new chunks. Frames were checked for
space alone.

**Fix.** The reservation of space, through which every write and copy passes, fails on such a disk. The error names the disk, so
the writer leaves the chain.

**Cost.** Each affected writer abandons one chunk.

**Tests.** `CorruptingDiskTest.QuarantinedDiskAcknowledgesNoWriteToAnOpenChunk` failed before the fix. In the script, the disk
acknowledges 0 of 40 writes.
