# `get -r --overwrite` rejects hard links on overlayfs

**Found by** a model that tested tree copies. With `index=on`, 7 of 17 hard links of the lower layer were reported as replaced by another process.
Before the command [recorded its original files](t9-clients-1-tree-download-replaces-a-newer-file.md), 2 of 17 were. `index=off` is not affected.

**Probable cause.** The copy-up of one link changes the creation and change time of the others, so `OriginalFiles::FindLocalFile` matches neither hash.

**Failed attempt.** `HashSizeAndTimes` hashed the inode number, the size and the modification time, without the change time. The expected failure
passed, but the command then lost a newer file. During a suspended download, a destination was removed and created again with the same inode number,
size and modification time, as an archive with fixed times can do. The attempt replaced it with exit status 0, whereas the present code keeps it and
fails. That is worse than a false exit status 1, so the change was discarded.

**Fix.** `LocalFileIdentity` has no creation time for a file on overlayfs that has several links, so only its inode number is compared.

**Test.** `test_tree_download_replaces_hard_links_on_overlayfs`.
