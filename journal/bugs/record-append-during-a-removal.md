# `append --record` fails during a removal

**Found by** a model that checked a record of requests with a stricter checker. While another client kept removing the file, 21 of 60 commands failed with
"no such file", which no serial order gives. Nothing is lost.

**Cause.** `AppendRecordOrCreateFile` did not return to the creation if the append found no file.

**Fix.** It does. After 100 attempts, each of which another client has defeated with a removal, the error is retryable.

**Test.** `test_record_append_creates_a_concurrently_removed_file`, which also finds every record exactly once in the trash.
