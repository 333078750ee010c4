# A repeated recovery misplaced files or selected a wrong version

**Found by** a model that tested repeated recoveries.

**How it showed.** A key renamed a directory between two times. After a recovery to the first, one to the second left the files at their old paths. A third could select a wrong version, or replace the owner's file
with one that was absent at that time. Each exited with 0.

**Cause.** A recovery takes a file out of the trash, and so removed the only record of where and when it had existed. The file kept one period, from its first arrival to its last deletion, and no path.

**Failed.** The client inferred the earlier paths from the trash since the previous recovery, and the absences from other files at the path. 3 of 73 random histories still misplaced files.

**Fix.** From level 5 on, a restored file has a `LinkHistory`: for each period its times, sequences and kind of key, and its last path if the recovery has moved it. The client takes the first period that ends after the
recovery time, and treats it like a trash entry, so earlier recoveries no longer affect the selection. The inference is removed. A file that was in the trash at that time ranks below the owner's later files.
If the renames that a recovery has undone have left the trash, the file keeps its restored path. A file keeps 32 periods, and a time before them is refused.

**Tests.** `test_random_recoveries_restore_the_files_of_their_times`, `test_recovery_returns_to_a_time_between_alternating_recoveries`, `test_restored_file_does_not_return_to_the_path_of_a_purged_rename`
and `test_time_before_the_recorded_recoveries_is_refused`.

**Cost.** Until its next change, a restored file is charged 384 bytes of the masters' memory, and about 40 and any path for each period. The recovery of a subdirectory lists the whole team if the trash has a rename across its boundary, of any age.

**Limit.** Once that rename has left the trash, a file that a recovery has moved out of the subdirectory counts as moved by the owner, and stays there.
