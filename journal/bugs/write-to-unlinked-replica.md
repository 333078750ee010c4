# A write was acknowledged on replica files that had been unlinked

**Found by** a model that tested the storage layer, as a lead. I reproduced it on real processes.

**How it showed.** Two of the three files of an open chunk were removed while `rackfs append` ran. The command succeeded, and the bytes that it wrote afterwards were in one rack (B1, I3).

**Cause.** Writes and syncs succeed on an unlinked file for as long as it is open. The directory is synced only once, after the creation of the file.

**Fix.** After each sync of a chunkserver's file, the same thread reads the link count. If it is zero, the sync fails, and the writer continues in a new chunk.

**Test.** `test_append_after_the_removal_of_open_replica_files_is_durable` found one rack before the fix.

**Cost and limits.** One `statx` for each sync; the effect on speed was not measured. A file that is moved or has another link is not noticed until its seal, nor is one on a file system that reports no link count.
The masters' log segments have no such check. Removing one also removes its earlier entries, so that master counts as one with a damaged disk.
