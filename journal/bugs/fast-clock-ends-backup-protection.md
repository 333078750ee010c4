# One fast master clock disabled the protection of the latest backup

**Found by** a model that tested the fixes of backup and restore.

**How it showed.** A backup was taken while one of three masters was down and another's clock was two hours ahead. After its restore and acceptance,
a purge deleted a chunk of a later backup. With the same fault during `accept-restore`, a new backup did not end the protection, so a purge freed nothing.

**Cause.** The leader ordered the last backup and the acceptance by their logged times, which include the uncertainty of the cluster time.

**Fix.** It orders them by log index. Level 3 stores the index of the acceptance with its time. Below level 3, a master knows the index only if it has
applied the acceptance, so a backup must be later by both index and time, which can only prolong the protection.

**Rejected.** Ignoring a backup whose time is in the future protects only until the clocks reach that time, when the pending deletions run.

**Cost.** One field in the snapshot header at level 3.

**Still open.** The snapshots of levels 1 and 2 are frozen. If the acceptance was below level 3, a leader that has loaded it from a snapshot has only the times:
`test_fast_clock_at_level_2_does_not_end_backup_protection` is the expected failure.

**Tests.** The three cases of `BackupClockTest` in `wrong_clock_test.cc` failed before the fix.
