# At level 1, a renamed directory was listed as empty

**Found.** A model that tested the clients renamed the current directory of `ls`, `tar` and `rsync` from another client. The first two saw no entries and exited with 0.

**Cause.** At level 1 the mount finds a directory by its last path, and passed on the `ENOENT` of that path. `readdir` takes that for the end of the directory.

**Fix.** A path that no longer leads to the directory gives `ESTALE`. A listing checks the path again before its reply.

**Test.** `test_renamed_directory_does_not_appear_empty`.

**Cost.** At level 1, a directory that another client has removed gives `ESTALE` too, and each request of a listing takes one more query.

**What remains.** `rsync --delete ./` still empties its destination and exits with 24. It opens the path from `getcwd`, which misses the rename at level 1, as [the size does](false-end-at-level-1.md).
