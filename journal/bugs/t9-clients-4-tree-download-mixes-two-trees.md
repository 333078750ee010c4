# `get -r` succeeds with a mixture of two trees

**Found by** a model that tested the clients. After `mv current previous; mv next current` during `get -r current`, the output had files of both trees, with exit status 0.

**Cause.** Directories are listed, and files opened, by path.

**Fix and cost.** The final check of directory ids that [uploads](t9-clients-3-tree-upload-is-split-by-a-rename.md) have.

**Test.** `test_download_does_not_mix_two_trees`.

**Open.** The check misses a replacement that is undone or removed before the copy ends: `tree_download_detects_two_exchanges`. Opening each file by its listed id was
not built, because a file that is replaced after the listing would then be read from the trash, or fail after a purge.

**Failed attempt.** If a downloaded file had another id than its listed one, the id of its parent was checked at once. The exchanges of the test then gave status 1.
But with the second exchange during the transfer of the first file of the other tree, the copy still ended with status 0 and that file. Ids cannot distinguish this from
an overwrite of the file, which must not fail a copy. `ancestor_move_time_unix_ns` could, but only at level 3 and only for a rename; that was not built.
