# A file of a read-only snapshot opened for writing

**Found by** a model that tested keys and retention.

**How it showed.** `echo line >> FILE` on a mount exited with 0 and stored nothing. Only `close` failed, which shells ignore.

**Cause.** `open` checked the file's own retention time. A read-only snapshot stores its time only in its top directory.

**Fix.** For a file, a query with `requires_write_access` reports the latest end of the snapshots above it as the retention time, so `open` fails with `EPERM`, also on a mount of 0.4.0. The masters do not refuse the query themselves,
because queries have no clock and an expired snapshot is writable.

**Test.** `test_open_for_writing_fails_in_a_read_only_snapshot`.

**Cost.** That query visits the file's ancestors again.
