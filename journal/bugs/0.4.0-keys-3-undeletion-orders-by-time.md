# `undelete -r` ordered entries by wall-clock time, and hid a conflict (keys-3, keys-4, keys-11)

**Found by** a model that tested restricted keys. After a fast clock it restored nothing, and after deletions within one millisecond it restored garbage. Files below
the path of a later file stayed in the trash unlisted. Each exited with 0.

**Cause.** Deletion times are upper bounds, which can tie and decrease. Any restored ancestor, even a file, suppressed the report of a conflict.

**Fix.** The listing of the trash has each entry's sequence number, at any feature level, and that orders them. `--deleted-after` selects the entries after the last one that is provably earlier.
An entry that a file blocks is always a conflict.

**Test.** `RecordsTheRenameOfADirectoryAndOrdersDeletions` in `key_restrictions_test.cc`, and `test_files_below_a_later_file_are_conflicts` in `test_tree_undeletion.py`.

**Cost.** The client holds all selected entries, not only one for each path.
