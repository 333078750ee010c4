# `sync` turned the read-only snapshot of a file into a retention lock

**Found by** a model that tested access keys. Not even the administrator could remove the copy.

**Cause.** `FileInfo` reports the end of the snapshot in the field of the lock.

**Fix.** Queries set `is_read_only_snapshot`, and the mirror then ignores that field. The field itself stays, because logged results have it.

**Test.** `test_read_only_snapshot_of_a_file_is_mirrored_without_a_lock`.
