# `put -r` succeeded with a tree that two renames had split

**Found by** a model that tested the [fix for one rename](t9-clients-3-tree-upload-is-split-by-a-rename.md). A stored directory was renamed, recreated by
the upload and renamed again. Its files were in two directories, with exit status 0.

**Cause.** The final check of directory ids accepted an absent path, on the wrong assumption that it had received no later file.

**Fix.** An upload fails if one of its stored directories is absent at its end.

**Test.** `test_upload_detects_a_second_rename`.

**Cost.** `put -r` also exits with 1 if another client moves or removes a complete subdirectory before the copy ends.
