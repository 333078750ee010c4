# The recovery missed a removed parent, and later files in a renamed directory

**Found by** a model that tested [the new recovery](../tree-recovery.md). If the key removed or renamed a parent of the path, one of three files returned. Files that the owner had written
since the recovery time stayed in the directory that the key had renamed. Both exited with 0. It also saw a repetition revert a file that the owner had replaced, and a key's file hide an empty directory.

**Cause.** Only the trash at and below the path was listed, and only unchanged files were followed through renames, so that a backup's rename of a new directory would not be undone.

**Fix.** If a directory above the path was deleted or renamed, or one has left it, the history of the whole top-level directory is read and then narrowed to the path. A rename is undone if its
directory has an original or recovered entry and no predecessor, and a later file follows it if its version precedes it. The owner's successor of a recovered file wins, and so does an original directory against a key's file.

The same model then found two more. A key's snapshot has the change times of its source, and so displaced the owner's later file; a file that has followed a newer version at its path now ranks last.
A trial with `--to` took the originals out of the trash, so that the real recovery installed garbage; `--to` now copies them, which needs quota.

**Test.** `test_snapshot_of_the_key_does_not_count_as_an_original`, `test_recovery_into_another_directory_leaves_the_trash_as_it_is`, `test_tree_returns_from_its_removed_or_renamed_parent`, `test_later_files_return_with_their_renamed_directory` and `test_repetition_keeps_what_the_owner_has_replaced_since` in `test_tree_recovery.py`.

**Cost.** Each recovery lists the trash of the whole team, and in those cases also its live tree.
