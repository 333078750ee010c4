# `get --overwrite` replaced a file that appeared just before its rename

**Found by** the model that fixed [the publication of partial files](K14-publication-by-name.md). It held a download at its rename with strace,
and replaced the destination meanwhile. The download exited 0, and the newer file was gone.

**Cause.** The check of the destination and the rename were two steps, and Linux has no conditional rename.

**Fix.** An absent destination is created with `RENAME_NOREPLACE`, or with `link` where that flag is missing. An existing one is exchanged with
the download, under a name that only this download uses. The displaced file is deleted only if it is the expected one. Otherwise it is exchanged
back, and the same rule applies to whatever that displaces.

The expected file is identified through a descriptor after the exchange, because overlayfs changes the creation time of a file that a rename copies up.

**Test.** `test_download_held_at_its_rename_keeps_a_newer_file` in `test_partial_files.py` fails in its three cases without the fix. In a separate run,
strace delayed each rename by 20 ms while another process replaced the destination one to five times. The last replacement was lost in 25 of 150
downloads before the fix, and in none after it.

**Cost.** One `open`, one `unlink` and a few `statx` for each replaced file. On overlayfs, a replaced file of a lower layer is copied up first. In the race, readers see the
download until the newer file is restored. A kill between the exchange and the check leaves the displaced file under a partial file's name, until
the next `get --overwrite` of that destination.

**What remains.** Without `RENAME_EXCHANGE`, as on NFS and on a rackfs mount, or without hard links, an existing destination keeps the race
(`download_without_exchange_keeps_a_newer_file`). Only moving it away before the check would close that. That was built: rename the destination aside, identify it,
and link either it or the download into place. The test passed. But with `renameat2` failing under strace, a polling reader found the destination absent in 43 of 50 overwrites, against none before, and a kill
between the steps left it absent. It was withdrawn, because it breaks every atomic overwrite to order two concurrent ones. These file systems have no call that both replaces a name and keeps its file, so no other sequence can avoid that.
