# `get -r` succeeds with a mixture of two trees

**Found by** a model that tested the clients. After `mv current previous; mv next current` during `get -r current`, the output had files of both trees, with exit status 0.

**Cause.** Directories are listed, and files opened, by path.

**Fix and cost.** The final check of directory ids that [uploads](t9-clients-3-tree-upload-is-split-by-a-rename.md) have.

**Test.** `test_download_does_not_mix_two_trees`.

**Open.** The check misses a replacement that is undone or removed before the copy ends: `tree_download_detects_two_exchanges`. Opening each file by its listed id was
not built, because a file that is replaced after the listing would then be read from the trash, or fail after a purge.
