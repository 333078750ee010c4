# A `--path` key pruned directories above its path, and probed names (keys-9, keys-14)

**Found by** a model that tested restricted keys. An S3 delete purged two empty directories above the key's path, and `GetCapacity` told present from absent names anywhere in the team.

**Cause.** The check of the path covered neither the pruned parents nor the file of that query.

**Fix.** From feature level 5 on, pruning stops at the key's path. The query is checked like `stat`, at any level.

**Test.** `key_restrictions_test.cc`: `PrunesNoDirectoryAboveThePath` and `CapacityRevealsNoNameOutsideThePath`.

**Cost.** None.
