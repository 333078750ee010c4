# A long backup failed at its first error

**Found by** a model that tested the operator's tools (`long_backup_fails_at_its_first_error.py`).

**How it showed.** A failover during a download that had lasted for `--timeout` ended the backup with status 75. With default settings, that is any state above about 4 GB.

**Cause.** The deadline advanced while the leader wrote its snapshot, but not during the download.

**Fix.** An attempt that gets further than all earlier ones renews the deadline. Counting every piece would repeat a download that always fails at its end for ever.

**Test.** `BackupTest.ExportOutlastsAFailoverAfterALongDownload`.
