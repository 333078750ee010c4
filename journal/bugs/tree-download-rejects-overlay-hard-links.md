# `get -r --overwrite` rejects hard links on overlayfs (open)

**Found by** a model that tested tree copies. With `index=on`, 7 of 17 hard links of the lower layer were reported as replaced by another process.
Before the command [recorded its original files](t9-clients-1-tree-download-replaces-a-newer-file.md), 2 of 17 were. `index=off` is not affected.

**Probable cause.** The copy-up of one link changes the creation and change time of the others, so `OriginalFiles::FindLocalFile` matches neither hash.

**No fix was attempted.** Without those times, a newer file that reuses the inode number could be replaced, which is worse than a false exit status 1.

**Test.** `test_tree_download_replaces_hard_links_on_overlayfs`, an expected failure.
