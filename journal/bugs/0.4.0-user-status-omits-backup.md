# `status` never mentioned a missing backup

**Found** by a model that piloted an archive.

**Cause.** Only the JSON and a metric had the age of the backup.

**Fix.** The line `Backup` has the age, or the command to run. It is no warning, which would keep the dashboard of every new cluster amber and hide real faults.

**Test.** `MentionsAMissingBackup`.
