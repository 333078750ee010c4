# A suspended `get --overwrite` replaced a newer download

**Found.** A model that followed up leads delayed a download between its lookup and its lock, while the file was replaced and downloaded
again.

**Cause.** Only the lock excluded other downloads, and the lookup came before it.

**Fix.** A download records the inode and creation time of its destination before the lookup, and refuses to replace any other file.

**Test.** `test_suspended_download_does_not_replace_a_newer_file`.
