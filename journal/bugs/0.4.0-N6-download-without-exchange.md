# Without `RENAME_EXCHANGE`, `get --overwrite` destroyed a newer file (N6)

**Found by** the model that made the publication an exchange; see [that entry](get-replaces-newer-file.md).

**Cause.** On NFS, on FUSE and without hard links, the check and the rename were two steps.

**Fix.** The destination is renamed aside, checked, and then replaced or restored with a rename or link that replaces nothing. That design had been withdrawn because readers find the
path absent in between. No call of these file systems both replaces a name and keeps its file, so one of the two must give, and a failed `open` can be repeated whereas the loss is permanent.

A model that tested this fix found that on a rackfs mount the old file then reached the trash under its temporary name, where `undelete` did not find it. A mount loses no replaced file, so it keeps the plain rename.

**Test.** `test_download_to_a_mount_leaves_earlier_files_in_the_trash` and, also in `tests/cluster/transfer/test_concurrent_writes.py`: `test_download_without_exchange_keeps_a_newer_file`.

**Cost.** On those file systems, a replaced file is absent for three system calls, and a kill then leaves it under a `.rackfs-displaced` name.
With neither `RENAME_NOREPLACE` nor hard links, a file that is created within that instant can still be replaced.
