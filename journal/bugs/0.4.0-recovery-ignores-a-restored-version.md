# A recovery ignored a version that another recovery had restored

**Found by** a model that tested the second batch of fixes.

**How it showed.** Recoveries to Monday noon, to Tuesday and to Monday evening left Tuesday's content, with exit status 0.

**Cause.** An undeletion advances the change time, so the restored file no longer counted as one that existed on Monday.

**Fix.** A restored file keeps its earlier change time and the time of its deletion until its next change, and is an original for a time between them. Its path is followed back only through the renames that its recovery has not undone.

**Test.** `test_restored_version_is_an_original_only_for_the_time_in_which_it_existed` and `test_recovery_to_an_earlier_time_undoes_the_earlier_rotation`.

**Rejected.** Keeping only the change time: a file that was deleted before the recovery time would displace what the owner has stored since.

**Wrong guess.** That such a file can be followed through all renames like any original. A repeated recovery of rotated directories then moved it twice.

**Cost.** The rare fields of an inode grow from 48 to 64 bytes.

**Still open.** A recovery to a later time does not repeat a rename, because its record precedes the selected entries. A file keeps one period, so it is no original for a time before an earlier recovery once it has been restored to a time after that one.
