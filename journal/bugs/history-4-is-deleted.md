# `is_deleted` was false in a removed directory

**Found.** A model that checked histories saw readers and writes disagree with `GetFileInfo`
(`is_deleted_false_below_trashed_directory.py`).

**Cause.** Only that query looked at the ancestors.

**Fix.** All queries do, and from level 3 the results of mutations.

**Test.** `RemovalTest.EveryResultReportsAFileInARemovedDirectoryAsDeleted`.

**Cost and limits.** Results of mutations are stored state, so below level 3 they stay as they were.
