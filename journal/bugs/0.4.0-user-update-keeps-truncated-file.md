# `--update` kept a truncated file, and exited with 0

**Found by** a model that followed the manual as an operator. The remainder of an interrupted `append` had a later time than its source. The warning only counted it.

**Cause.** Keeping a newer file was a success, whatever that file was.

**Fix.** Each kept file is named with both sizes. If the sizes of one differ, the command does all other work and exits with 1.

**Options.** Replacing a shorter file would destroy a real edit. Failing for equal sizes too would fail every copy onto a tree that was made without preserving times.

**Test.** `tests/cluster/transfer/test_concurrent_writes.py`: `test_update_fails_if_a_kept_file_has_another_size`.

**Cost.** A script that expects edits at the destination gets exit status 1.
