# Superseded masters wrote backups

**Found by** a model that tested the operator's tools (`given_up_masters_write_a_backup.py`).

**How it showed.** Masters that a restore had given up refused reads, but a scheduled backup on their host succeeded and replaced the restored file.

**Cause.** Only the requests of clients checked for a chunkserver of a later restore.

**Fix.** The start of a backup has the same check.

**Cost.** After their start, masters take no backup until they have heard a chunkserver, unless a restore is pending.

**Test.** `RestoreOrderTest.SupersededMastersStartNoBackup` fails without the fix.
