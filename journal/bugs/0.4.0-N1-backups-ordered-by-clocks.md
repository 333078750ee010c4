# `accept-restore` ordered backups by the masters' clock

**Found by** a model that reviewed a test of restores for 0.4.0, which had it as an expected failure.

**How it showed.** After the clock was set back between two backups, the earlier one was accepted without `--discard-later-backup`, and the later one could need that option.

**Cause.** The stamps on the chunkservers named the last backup only by its time. The same comparison let `master-state backup` return before a quorum had stored the new backup.

**Fix.** A stamp also has the log indexes of the backup's start and of its epoch's start, and `NamesLaterBackup()` compares those. A backup that was taken in a later epoch is always later.
Stamps are not in the log, so this protects level 4 too. Level 5 also stores the index at a freeze. The wait for the quorum tests the time for equality, which only identifies the backup.

| Rejected | Reason |
|---|---|
| Force the logged times of backups to increase | After a clock that was a year ahead, the age of the backup would be zero for a year, and its alert silent |
| No new field: compare the newest stamp's time for equality | A server that was down, or one that the restored masters have stamped, makes "newest" ambiguous |

**Regression.** A model that tested the fix restored the latest backup after an older one with a greater log index had been accepted, and was asked for the option. The stamps of that later epoch named an inherited backup
from a log that had diverged. Such an index now counts only against a state of the first epoch (`LatestBackupNeedsNoOptionAfterAnOlderOneWithAGreaterLogIndex`).

**Remains.** A backup that was taken during a freeze needs the option once that freeze has been accepted, as in 0.4.0. The time still decides for a stamp that 0.4.0 wrote, and at level 4 once the frozen state has itself been backed up. Between two restores that were both accepted, it can also be the only evidence of a later backup.

**Tests.** `BackupClockTest.OlderBackupWithALaterTimeNeedsTheOption`, `LatestBackupWithAnEarlierTimeNeedsNoOption` and `BackupAfterAnAcceptanceIsLaterThanOneOfTheLostHistory`.
