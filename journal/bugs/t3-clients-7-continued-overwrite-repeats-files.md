# A continued `put -r --overwrite` sent every file again

**Found by** a model that tested the clients (`continued_overwrite_sends_files_again.py`). The copies of the first run went to the trash, and exceeded the quota.

**Cause.** Files were compared only after `AlreadyExists`, which an overwrite never gets.

**Fix.** With `--overwrite`, both directions skip a regular file whose time, mode and content are equal, unless the masters know of lost data in it.

**Test.** `test_overwriting_tree_copy_skips_complete_copies`.

**Cost.** One more query for each file of an overwriting copy. A file with equal size, time and mode is read until its first difference.

**Regression.** A model that tested this fix killed a `get -r --overwrite` just after its exchange. The repetition skipped the file, and so left the displaced one behind
(`continued_tree_keeps_partial_files.py`). A local file with a second name is no longer skipped (`test_repetition_removes_the_file_that_a_killed_download_displaced`).
