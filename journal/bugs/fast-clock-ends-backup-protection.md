# One fast master clock disabled the protection of the latest backup

**Found by** a model that tested the fixes of backup and restore.

**How it showed.** A backup was taken while one of three masters was down and another's clock was two hours ahead. After its restore and acceptance,
a purge deleted a chunk of a later backup. With the same fault during `accept-restore`, a new backup did not end the protection, so a purge freed nothing.

**Cause.** The leader ordered the last backup and the acceptance by their logged times, which include the uncertainty of the cluster time.

**Fix.** It orders them by log index. Level 3 stores the index of the acceptance with its time. Below level 3, a master knows the index only if it has
applied the acceptance, so the first fix required a backup to be later by both index and time.

**Rejected.** Ignoring a backup whose time is in the future protects only until the clocks reach that time, when the pending deletions run.

**Cost.** One field in the snapshot header at level 3.

**Second fix.** A leader that had loaded such an acceptance from a snapshot still had only the times. It now takes the last finished backup of that snapshot
for an old one. An acceptance below level 3 finishes the last start, so any backup that finishes after it is new. No time of a backup is compared any more,
and the log and the snapshots of levels 1 and 2 are unchanged.

**Its cost.** Within `trash.lifetime` of such a restore, a leader that loads a snapshot [forgets a new backup](r7-deletion-3-new-backup-is-forgotten.md), so purges of
older chunks, `drain` and `remove-server` can wait for the next one.

**Tests.** The six cases of `BackupClockTest` in `wrong_clock_test.cc` failed before their fix, three before each.
