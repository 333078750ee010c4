# `get` destroyed local writes (mirror-1, mirror-13, N7)

**Found by** a model that tested tree copies and mirrors. An append during the download of a file was gone after `get -r --update`, and
`get -r --delete` unlinked a file after a store through a mapping. Both exited with 0.

**Cause.** The publication compared only the inode of the displaced file. A deletion compared size and time before its `unlink`, and a store to a dirty page changes neither.

**Fix.** Replacements and deletions take the listed version. The file first loses its name, by an exchange or a rename, is compared then, and is restored if it differs.
Before the first copy, the dirty pages of those files are written back, so that a later store changes the time. A write through an open descriptor could still
follow the comparison. Without `--overwrite`, a file therefore stays if a read lease is refused, which is how Linux reveals an open writer.

**Options.** The change time would be stricter, but the rename itself and the removal of another hard link advance it. Leases are not used on NFS, which refuses them without a delegation.

**Test.** `tests/cluster/transfer/test_concurrent_writes.py`: `test_download_keeps_a_file_that_was_written_meanwhile` and the three tests about deletions, dirty pages and open files.

**Cost.** A rename for each deletion, and about ten system calls for each replaced or deleted file. A file that is open for writing needs `--overwrite`.
