# A purge after a restore destroyed another file of the latest backup

**Found by** a model that tested the operator's tools (`purge_destroys_other_file_of_latest_backup.py`).

**How it showed.** In the older of two backups, an unfinished S3 put shared a chunk with a small file. That state was accepted and the small file
purged. After the restore of the latest backup, the uploaded file had lost 15 MiB.

**Cause.** At level 3 a freed chunk was spared only if it [had grown](t3-operator-5-freed-chunk-loses-later-bytes.md). But a publication or a
concatenation in the lost history references a chunk without changing its length.

**Fix.** The [rule of levels 1 and 2](operator-8-acceptance-finishes-failed-backup.md) applies at every level: the leader deletes no freed chunk of an
earlier epoch until a new backup, or for `trash.lifetime`. That replaces the length limit for freed chunks. The log is unchanged.

**Rejected.** Holding the chunks of the staging files that the freeze releases would not cover a concatenation.

**Cost.** Until then, a purge of older data frees no space at level 3 either, and counts against its team's overhead limit.

**Test.** `RestoreDataTest.PurgeAfterAnAcceptanceLeavesAChunkWithAnotherFileOfALaterBackup` failed before the fix.
