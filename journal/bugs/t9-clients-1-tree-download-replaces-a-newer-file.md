# `get -r --overwrite` replaces a newer local file

**Found by** a model that tested the clients. A local file that was created after the command had begun was replaced, with exit status 0.

**Cause.** The download of each file identified the file to replace only when its own turn came.

**Fix.** Before its first transfer, the command lists the source and records the local files of those names in `OriginalFiles`. It replaces no others.
A file with the recorded size, modification time and change time also counts as the original, because FAT and some FUSE file systems renumber evicted inodes.

**Test.** `test_download_keeps_a_newer_local_file`.

**Cost.** With `--overwrite` and an existing destination, a second listing, and about 30 bytes for each existing file.
A comparison with the command's start time would need neither, but depends on the clock of the file system, and was not built.
