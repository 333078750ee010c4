# The recovery of one directory misplaced the files of another

**Found by** a model that tested the recovery of trees, before its release.

**Symptom.** A `--no-purge` key moved `photos/raw` into `restic` and deleted `restic`. The recovery of `restic` restored those files at the key's path, and no later recovery returned them to `photos`. All exited with 0.

**Cause.** `WidenSelection()` ignored renames into the tree, so the files seemed to be originals of it. Restoring them marked them as recovered.

**Fix.** Such renames widen the selection. The files stay in the trash and are named, and the command exits with 1. Restoring them to their own paths would change a directory that the command does not name.

**Cost.** The recovery then lists the top-level directory. A key that is limited to a path cannot read those renames, and behaves as before.

**Test.** `test_files_of_another_directory_stay_in_the_trash_for_its_recovery`.
