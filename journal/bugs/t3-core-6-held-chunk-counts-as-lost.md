# A damaged chunk that only a backup held counted as lost data

**Found by** a model that tested the core (`held_chunk_stays_lost.py`).

**How it showed.** After the only lost file was purged, `status` still said that data was unavailable and `wait-healthy` failed, although `fsck` found nothing.

**Cause.** Compaction had moved an intact file out of the damaged chunk, and kept the chunk for the latest backup. The leader counted it like a chunk that files use.

**Fix.** A lost chunk without referenced bytes is not counted. Attempts to repair it continue.

**Test.** `RepairFailureTest.ChunkThatNoFileUsesIsNotReportedAsLost`.

**Cost.** Nothing reported that the backup refers to a lost chunk, until [a later fix](lost-chunk-of-a-backup-is-not-reported.md).
