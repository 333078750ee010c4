# Freeing a restored chunk deleted the bytes of a later backup

**Found by** a model that tested the operator's tools (`later_backup_is_lost_by_compaction.py`).

**How it showed.** A shared chunk had grown between two backups. After the older one had been accepted, compaction emptied the chunk, and the files
of the later backup were deleted with it.

**Cause.** A deletion spared [a longer replica](operator-4-acceptance-truncates-chunks.md) only while its chunk was in the table.

**Fix.** For a freed chunk, the limit is the length that the pending deletion records. The manual had also promised a later backup without a time
limit, which 0.2.0 never did; it now ends with the next backup, which frees what compaction has rewritten.

**Regression.** A model that tested the fix showed that such a chunk was never freed, even after a new backup (`purge_after_restore_frees_no_space.py`).
The limit now applies only until that backup (`PurgeAfterANewBackupDeletesTheReplicasWithLaterBytes`). The original script takes one, so it fails again, as the manual says.

**Cost.** A replica that is freed before then stays on its disk [until that backup](grown-chunk-is-never-freed.md).

**Test.** `RestoreDataTest.PurgeAfterAnAcceptanceLeavesTheReplicasWithLaterBytes` failed before the fix.
