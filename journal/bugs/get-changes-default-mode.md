# `get` did not preserve the default modes of a mount

**Found by** a model that tested the clients. With umask 002, a file that a mount had created with 0644 was downloaded with 0664, and a directory of 0755 with 0775.

**Cause.** The mount did not store these two modes. For an entry without a mode, such as an S3 object, `get` applies the umask.

**Fix.** The mount stores the mode of every new file.

**Still open** for directories. A stored 0755 would need a second mutation for every `mkdir` below level 3, with [its race](directory-precedes-its-attributes.md),
and would keep S3 deletes from pruning the directory. Assuming the mount's defaults in `get` would make entries without a mode public despite a umask of 077.

**Failed attempt.** The mount sent 0755 with the creation, and omitted the second mutation for that mode. The expected failure then passed at level 3. But after `mkdir d; touch d/f` on the mount
and an S3 delete of `d/f`, the bucket listed the key `d/`, which nobody had put; without the change it was empty. It was withdrawn. By the code, each such `mkdir` also loses batching and takes an entry
of the removal history that protects `put --overwrite`. Pruning despite a stored 0755 was not built: the log would have to interpret that attribute, and would also remove the directories of `put -r`.

**Tests.** `test_get_preserves_the_default_mode_of_a_mount`; `test_get_preserves_the_default_mode_of_mkdir` is an expected failure.

**Cost.** A file of mode 0644 takes the masters' memory for one attribute, as it does after `put`.
**Final fix.** The mount stores the mode of every new directory too, and that test passes. Level 3 needs no second mutation. We accepted the other costs of the failed attempt: an S3 delete keeps such a directory,
as it keeps one of `put -r`, and `mkdir` is not batched.
