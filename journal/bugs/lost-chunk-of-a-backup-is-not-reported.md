# Nothing reported a lost chunk that only the latest backup needs

**Found by** a model that compared the manual with the promises.

**How it showed.** `status` was clean, but the backup restored a compacted file without its data.

**Cause.** Such a chunk had been [removed from the count of lost chunks](t3-core-6-held-chunk-counts-as-lost.md), and no other count had it.

**Fix.** `chunks.lost_for_backup`, a warning of `status`, the gauge `rackfs_cluster_lost_backup_chunks` and the alert `RackfsBackupChunksLost` report it
and ask for a new backup, which ends them. `wait-healthy` still succeeds, because no file has lost data.

**Cost.** The status message has one more field, which earlier releases ignore.

**Test.** `test_status_reports_a_lost_chunk_of_the_latest_backup` failed before the fix.
