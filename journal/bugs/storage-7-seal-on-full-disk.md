# Seals failed on a full file system, and intact files were reported as lost

**Found by** a model that tested the storage layer (`seal_fails_on_full_file_system.py`).

**How it showed.** After another program had taken the last free blocks, `fsck` reported up to 100 of 100 intact files as lost.

**Cause.** The rename to the sealed name can need a directory block, and ten failed attempts counted as damage.

**Fix.** The seal has already stopped the writer and compared the checksums at that point, so it succeeds. The file keeps its open
name, and each later reconciliation of the disk repeats the seal.

**Rejected, without building it.** A reserve file, as the masters have, frees blocks that the other program can take first.

**Cost.** Such a replica is opened by scanning its headers.

**Tests.** `OpenReplicaTest.SealSucceedsIfItsRenameFindsNoSpace` failed before the fix. The script passes on ext4 and XFS, with
190 and 300 files that keep their open name.
