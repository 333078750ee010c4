# Without `flock`, `get` was not resumed and left its partial file

**Found.** A model that tested a fix interrupted downloads to a mount at feature level 1 (`get_without_locks_leaks_partial_files.py`).

**Cause.** Without a lock, only a random name kept a suspended writer out of the file of its repetition. No repetition could find that name.

**Fix.** Such downloads share a fixed name, but each removes the file that it finds and creates its own. If the removed file is resumable,
its written blocks are copied, and then checked like those of any resumed download.

**Test.** `test_download_without_locks_is_resumed_in_another_file` and `test_repetition_removes_the_files_of_a_killed_download`.

**Cost.** The resumption reads the earlier file and needs its space twice until the copy ends. Of two concurrent downloads, the earlier one
fails at its end.
