# `fsck` missed a moved file, and ended at a removed directory

**Found.** A model that tested the operator's procedures paused `fsck`, and moved a lost file into a directory that had been checked. The
command exited 0. The removal of an unrelated directory ended it without a report (`fsck_misses_files_during_changes.py`).

**Cause.** It walked the tree by path, in name order, and nothing covered an entry that moved behind its position.

**Fix.** It lists directories by id, and skips one that has been purged. Then it asks a master for the files that, or whose ancestors, were
linked or deleted since the check began. The master scans its inode table for them, in an order that no rename changes. Every inode already
had that sequence number, so no stored format changes. Masters before 0.3.0 have no such query; `fsck` then walks twice, and fails after
its report if the walks differ.

**Rejected.** Walking until nothing new appears proves nothing, because a file can be moved during every walk. The scan alone would miss
the files that a pending snapshot has yet to copy.

**Test.** `test_fsck_during_changes.py` and `MovedFilesTest`.

**Cost.** Unless the cluster has not changed, each `fsck` of a directory scans all inodes, in pages of at most 16,384 visited inodes,
however small the directory is. The command keeps the id of each checked file in memory. Neither was measured.
