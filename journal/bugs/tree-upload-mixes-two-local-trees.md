# `put -r` succeeded with files of two local trees

**Found by** a model that tested tree copies, with `mv current previous; mv next current` during `put -r current`.

**Cause.** Sources are opened by path, and the final check covered only stored directories.

**Fix.** An upload fails if the path of a source directory has another inode number and another change time at its end. The number alone is
insufficient, because FAT and some FUSE file systems renumber evicted inodes.

**Test.** `test_upload_does_not_mix_two_local_trees`.

**Cost and limits.** One `stat`, and the memory of its path, for each directory. A directory that is both renumbered and modified counts as replaced.
The check misses a replacement that is undone or removed before the end, or that happens between the listing of a subdirectory and the creation of
its stored copy. The latter copies the successor's files, but only those whose names were listed.
