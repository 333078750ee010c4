# A backup failed while the snapshot advanced

**Found by** a model that followed leads (`backup_times_out_during_slow_snapshot.py`).

**How it showed.** A snapshot of 63 s gave exit status 75 and "master is not the leader".

**Cause.** The deadline was absolute, and the last error came from whichever master was asked last.

**Fix.** The refusal carries a count of written pieces, and each change of it restarts the timeout. Attempts after a failed snapshot do not
count, so a loop of failures still times out. The command stays with the master that is writing.

**Test.** `BackupTest.ExportOutlastsItsTimeoutWhileTheSnapshotAdvances` failed before the fix.
