# A second recovery leaks the chunks that were purged since the first (open)

**Found by** a model that tested the fixes of backup and restore.

**How it showed.** After a recovery, a purge, a second recovery and a new backup, all replicas of the purged file stayed, and `status` did not count them.

**Cause.** An acceptance drops all pending deletions, and reconciliation never deletes an unknown chunk of an earlier epoch. Since deletions of older chunks
wait for a new backup, they can be pending for `trash.lifetime` instead of `gc.deletion_delay`.

**Not attempted.** Level 3 could keep the pending deletions of removed chunks across an acceptance. That would delete replicas because of a restored state,
and it has not been shown that no other backup needs them. The leak loses no data.

**Test.** `test_purge_between_two_recoveries_frees_its_replicas` is the expected failure.
