# The audit record of a mount's truncation had no path

**Found.** A model that tested the operator's tools saw a record with only a file id.

**Cause.** A mount names a file by its id, and the record only expanded paths.

**Fix.** The record adds the current path to a reference by id.

**Test.** `test_truncation_on_a_mount_is_recorded_with_its_path`.

**Cost and limits.** One traversal of the file's ancestors. A file in the trash or a staging file still has only its id.
