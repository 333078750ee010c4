# Below level 3, a refused backup ended the protection of the previous one

**Found by** a model that tested [that protection](operator-8-acceptance-finishes-failed-backup.md) (`refused_backup_ends_protection.py`).

**How it showed.** The daily backup ran during the freeze and was refused for its file. After the acceptance, `drain` released the chunks of the later backup.

**Cause.** The backup had logged its start, and the acceptance counts the last start as finished.

**Fix.** Below level 3, a frozen cluster starts no backup. Taking it without a log entry was rejected, because compaction would not hold its chunks.

**Test.** `RestoreDataTest.FrozenClusterAtLevel2StartsNoBackup` failed before the fix.
