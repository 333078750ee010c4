# A recovery to a later time did not repeat a directory rename (partly open)

**Found by** a model that tested repeated recoveries.

**How it showed.** A key renamed a directory between two times. After a recovery to the first, one to the second left the files at their old paths, and exited with 0.

**Cause.** The client read only the trash since the recovery time, and took the path to which the first recovery had restored a file for the one that it had at the second time.

**Fix.** If it finds such a file, it also reads the trash since the time of that recovery, and follows the renames forward. A deletion at or above the new path, or another file there, shows that a recovery has undone them in between.
A file also stays at its old path if the content of a `--no-purge` key would take that.

**Failed.** With only the deletions of directories as that evidence, random histories found a third recovery that had been right and became wrong.

**Tests.** `test_recovery_to_a_later_time_repeats_a_rename` and `test_rename_that_was_undone_before_the_time_is_not_repeated`.

**Cost.** Such a recovery lists the trash twice, and the tree too if there was a rename.

**Still open.** Nothing records the earlier paths of a restored file, so the client infers them. Random histories with three recoveries, with the recovery of a subdirectory, or with an attack on the old path still misplace files: 3 of 73 did.
One such history is new: if a recovery has undone a rename but kept the new directory for its other files, a third one can repeat that rename for a time after it was undone.
