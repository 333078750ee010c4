# `put` replaced a stored file that was written since it was examined (mirror-7)

**Found by** a model that tested tree copies and mirrors. Three records that were appended during `put -r --update` left the tree, with exit status 0.

**Cause.** Replacements and deletions were conditional on the file id, which a write keeps.

**Fix.** They also name the version, in `put -r` and in `put --overwrite` of one file. A publication already had that condition. A removal gets it at feature level 5; below that, the client looks the file up directly before.

**Test.** `tests/cluster/transfer/test_concurrent_writes.py`: `test_upload_keeps_a_file_that_was_appended_to` and `test_single_upload_keeps_a_file_that_was_appended_to`.

**Cost.** `put --overwrite` fails for a file that others keep appending to. At level 4, one lookup for each deleted file.
