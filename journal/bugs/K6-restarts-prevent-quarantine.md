# Restarts prevented the quarantine of a disk

**Found by** a model that reviewed 0.2.0; a model that followed up other testers' leads reproduced it
(`quarantined_disk_acknowledges_writes.py restart`).

**How it showed.** With a restart after each damaged repair, a disk damaged 12 replicas and was never quarantined.

**Cause.** The score, and the set of replicas that count toward it, existed only in memory.

**Fix.** The score is stored as the size of a sparse file, so the disk has no content to damage. A copy that fails its [immediate
read](storage-1-repair-in-place-unverified.md) adds half of the limit, which needs no memory of earlier processes. The score is
cleared once the quarantine is durable, so removing one file still ends it.

**Cost.** A new file, `corruption_score`, which older releases ignore. Two damaged rewrites in a row now quarantine a disk.

**Tests.** `CorruptingDiskTest.ScoreSurvivesARestartAndEndsWithTheQuarantine` failed before the fix. The script passes.
