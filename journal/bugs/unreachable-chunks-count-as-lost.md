# `status` and `fsck` reported intact chunks as lost
**Found.** A model cut some chunkservers off from the masters. After the dead timeout their chunks counted as lost, while a read reported them as unavailable.
**Cause.** The assessment for repair treats a dead server like a failed disk, and `status` showed its result. `fsck` had one class for all ranges without a good replica.
**Fix.** A chunk or range with a replica on a dead server is unavailable. It becomes lost when those servers return without it. Such a return changes no disk condition, so it now starts a walk of the disk.
**Test.** `ReportTest.ChunkOfDeadServersIsLostOnlyOnceTheyReturnWithoutTheirDisks`.
**Limits.** The masters cannot distinguish a destroyed server from an unreachable one, so its chunks stay unavailable; the same alert covers both. `lost_for_backup` still includes chunks on dead servers, because no other count shows them.
