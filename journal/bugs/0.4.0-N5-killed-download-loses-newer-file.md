# The repetition of a killed `get --overwrite` deleted a newer file (N5)

**Found by** the model that made the publication an exchange, and reproduced by one that tested the known issues.

**Cause.** After a kill between the exchange and the check, nothing told the expected file from a newer one, and the next download deleted either.

**Fix.** Before the exchange, the download writes the expected inode, size and time to a record beside its partial file. The next download deletes the leftover only if it matches.
Otherwise it renames it to a `.rackfs-displaced` name, and fails once with that name. The record is not synced, because its loss only keeps a file.

**Options.** Putting the expected version into the temporary name would need a directory scan in every download.

**Test.** `tests/cluster/transfer/test_concurrent_writes.py`: `test_repetition_keeps_a_newer_file_that_a_killed_download_displaced`.

**Cost.** One small file is created and deleted for each replaced file.
