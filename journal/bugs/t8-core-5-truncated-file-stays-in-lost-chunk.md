# A readable truncated file stays in a damaged chunk (open)

**Found by** a model that tested the core (`intact_file_stays_in_lost_chunk.py`).

**How it showed.** The last replica had lost another file's record header. `fsck` kept reporting a readable truncated file as `LOST`.

**Cause.** A split extent has no CRC, so compaction requires the committed CRC of the chunk, which that replica cannot yield.

**Not attempted.** Only the replica's own checksums remain. Trusting them [made a wrong replica permanent](storage-10-compaction-copies-other-content.md) before.

**Test.** `test_truncated_file_leaves_a_chunk_with_a_lost_header` is an expected failure.
