# A write was acknowledged on replica files that had been unlinked

**Found by** a model that tested the storage layer, as a lead. I reproduced it on real processes.

**How it showed.** Two of the three files of an open chunk were removed while `rackfs append` ran. The command succeeded, and the bytes that it wrote afterwards were in one rack (B1, I3).

**Cause.** Writes and syncs succeed on an unlinked file for as long as it is open. The directory is synced only once, after the creation of the file.

**Fix.** After each sync of a chunkserver's file, the same thread reads the link count. If it is zero, the sync fails, and the writer continues in a new chunk.

**Test.** `test_append_after_the_removal_of_open_replica_files_is_durable` found one rack before the fix.

**Cost and limits.** One `statx` for each sync; the effect on speed was not measured. A file that is moved or has another link is not noticed until its seal, nor is one on a file system that reports no link count.

**The masters' log segments** have no such check, and I found no silent loss without it. On real processes with three masters, I removed the open segment, all files of `paxos/`, or that directory,
ran `mkdir`, and killed and restarted all nodes. The `mkdir` was acknowledged in all nine cases (one run each), and no change was accepted after the restart:

| Removed on | After the restart |
|---|---|
| Two masters, with the third running or down during the `mkdir` | No leader is elected, and requests fail |
| All three, the open segment | The same |
| All three, all files or the directory | The masters form an empty group, which the chunkservers freeze |

The removal also destroys the earlier entries of the segment, so this is a majority of damaged disks, which needs `master-state recover` or a restore. By reading, the check alone would not prevent that:
after a failed sync, `LogStore` continues in a new segment, and its manifest still names the missing one. I left the masters unchanged.
