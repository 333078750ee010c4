# `get` did not preserve the default modes of a mount

**Found by** a model that tested the clients. With umask 002, a file that a mount had created with 0644 was downloaded with 0664, and a directory of 0755 with 0775.

**Cause.** The mount did not store these two modes. For an entry without a mode, such as an S3 object, `get` applies the umask.

**Fix.** The mount stores the mode of every new file.

**Still open** for directories, and not attempted. A stored 0755 would need a second mutation for every `mkdir` below level 3, with [its race](directory-precedes-its-attributes.md),
and would keep S3 deletes from pruning the directory. Assuming the mount's defaults in `get` would make entries without a mode public despite a umask of 077.

**Tests.** `test_get_preserves_the_default_mode_of_a_mount`; `test_get_preserves_the_default_mode_of_mkdir` is an expected failure.

**Cost.** A file of mode 0644 takes the masters' memory for one attribute, as it does after `put`.
