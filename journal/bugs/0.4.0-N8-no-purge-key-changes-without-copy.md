# A `--no-purge` key changed uploads and recent files of others without a copy (N8, keys-8)

**Found by** a model that compared the manual with its promises. A model that tested restricted keys also saw a parallel download to a mount leave a copy for each range, until the quota failed it.

**Cause.** A staging file had no owner but its team. The exemption for a file that is being written did not ask who wrote it, and took a write into a hole for a replacement.

**Fix.** From feature level 5 on, a staging file records its key, and a `--no-purge` key can change only those of revoked keys and of keys with its own options. The session of such a key remembers the change times that its last 1,024
changes of files produced, and the exemption needs a match. A write into a hole replaces nothing.

**Options.** The writer's session in each inode would cost every file of a backup an allocation for ever.

The first version allowed only a key's own uploads. A model that tested the fix showed that this stops `sync` after a rotation of the key, which cannot discard or continue what the old one left.

**Test.** `ContinuesTheUploadsOfAKeyWithTheSameOptions` and, also in `key_restrictions_test.cc`: `LeavesTheUploadsOfOtherKeys`, `CopiesAFileThatAnotherClientHasJustWritten` and `FillsTheHolesOfANewFileWithoutCopies`.

**Cost.** Up to 32 KiB for each such session, charged to its team.
