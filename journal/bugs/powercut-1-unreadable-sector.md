# One unreadable sector discarded a whole log segment

**Found by** a model that tested power cuts (`unreadable_sector_discards_log_segment.py`).

**How it showed.** `recover --allow-damage` restored 0 of 100 acknowledged files when a sector after their records returned EIO.

**Cause.** The segment was read in one call, so one error left no record.

**Fix.** Once the error has outlasted the retries, the loader bisects the file and treats each unreadable block like a rotten one. The
records before it are kept, and a bad block that no record has used is no damage. A failed sync at the start no longer discards the records
either.

**Cost.** None for an intact file. A start with a bad sector still waits a minute for the error to pass.

**Test.** `StoredStateTest.RecordsBeforeAnUnreadableBlockAreSalvaged` and `UnreadableBlockThatWasNeverUsedIsNoDamage` failed before the fix.
