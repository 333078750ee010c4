# A moved directory was listed as empty

**Found.** A model that tested the mount repeated a replacing rename while another client moved the target away. The open target then had no
entries.

**Cause.** After a successful `rename` or `rmdir`, the kernel marks the directory of its earlier lookup as removed, although the masters had
removed none or another one. `NodeTable` did the same.

**Fix.** The mount remembers each thread's last lookup, and checks that this directory is still there and empty. Otherwise it answers
`ESTALE`, on which the kernel looks again. From feature level 3, the mutation carries that id as a condition.

**Test.** `test_directory_that_escapes_a_replacing_rename_keeps_its_entries`, and `moved_directory_appears_empty.py`.

**Cost and limits.** Two queries for each `rmdir`, and each rename onto a directory. Below level 3, an empty directory can still move
between the check and the mutation.

**Failed attempts.** With the check alone, the script still failed 11 of 30 attempts: after a negative lookup, `NodeTable` marked whatever
it had at the name as removed.
