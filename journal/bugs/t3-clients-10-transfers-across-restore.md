# Tree uploads and large downloads did not notice a restore

**Found by** a model that tested the clients. A `put -r` that outlasted a restore exited 0 with 8 of 40 files missing (`tree_upload_across_restore_misses_files.py`).
A `get` of more than 4 GiB aborted at an assertion, or exited 0 with bytes of both histories if the file had grown again (`get_across_restore_mixes_histories.py`).

**Cause.** [Each writer and reader](operator-10-sessions-survive-restore.md) compares the history version with that of its own start. These transfers consist of many of them.

**Fix.** A download compares it for every segment, and a tree copy at its end. Both then fail. The printed continuation completes the tree.

**Test.** `test_tree_upload_fails_if_a_restore_undoes_its_files` and `DownloadOfUndoneAppendsFails`.

**Cost.** A transfer also fails after a restore that has not changed its files.
