# `append --record` fails during a removal

**Found by** a model that checked a record of requests with a stricter checker. While another client kept removing the file, 21 of 60 commands failed with
"no such file", which no serial order gives. Nothing is lost.

**Cause.** `AppendRecordOrCreateFile` does not return to the creation if the append finds no file.

**Status.** Open; no fix was tried.

**Test.** `test_record_append_creates_a_concurrently_removed_file` is an expected failure.
