# A readable truncated file stayed in a damaged chunk

**Found by** a model that tested the core (`intact_file_stays_in_lost_chunk.py`).

**How it showed.** The last replica had lost another file's record header. `fsck` kept reporting a readable truncated file as `LOST`.

**Cause.** A split extent has no CRC, so compaction required the committed CRC of the chunk, which that replica cannot yield.

**Fix.** If the chunk id has a random part, it shows that the file belongs to this cluster. Compaction then accepts a replica that cannot be compared, as reads and
repair do. It still verifies each block, and refuses a replica that contradicts the committed length or CRC.

**Cost.** Another cluster's file is copied if it has lost checksums, is on a listed disk and has the same id, for which the probability is 2^-23.

**Failed attempt.** Accepting such a replica for every id [made a wrong replica permanent](storage-10-compaction-copies-other-content.md) in
`ReplicaContentTest.CompactionAtLevel2DoesNotCopyASplitExtentThatItCannotCompare`. A chunk that was allocated below level 3 has nothing else that identifies its cluster,
so it needs [`repair.trust_legacy_replicas`](K8-replica-agrees-only-with-itself.md).

**Tests.** `test_truncated_file_leaves_a_chunk_with_a_lost_header` failed before the fix.
`test_truncated_file_leaves_a_trusted_legacy_chunk_with_a_lost_header` covers the setting.
