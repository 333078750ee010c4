# A moved directory was listed as empty

**Found.** A model that tested the mount repeated a replacing rename while another client moved the target away. The open target then had no
entries.

**Cause.** After a successful `rename` or `rmdir`, the kernel marks the directory of its earlier lookup as removed, although the masters had
removed none or another one. `NodeTable` did the same.

**Fix.** The mount remembers each thread's last lookup, and checks that this directory is still there and empty. Otherwise it answers
`ESTALE`, on which the kernel looks again. From feature level 3, the mutation carries that id as a condition. Below it, the leader checks the id
just before it proposes the mutation, after the pending renames of that name. A repetition with a stored result is not checked.

**Test.** `test_directory_that_escapes_a_replacing_rename_keeps_its_entries`, `ExpectedDirectoryTest` and `moved_directory_appears_empty.py`.

**Cost and limits.** Two queries for each `rmdir`, and each rename onto a directory.

**Failed attempts.** With the check alone, the script still failed 11 of 30 attempts: after a negative lookup, `NodeTable` marked whatever
it had at the name as removed.
The leader's refusal was first the status of the call, which clients take for an unknown outcome. A test with two mounts missed that, because it accepted any error.

**Under a leader of 0.2.0.** That leader ignores the id, so an empty directory could still move between the check and the mutation. The mount now asks afterwards whether the directory is deleted. If not, it answers `EIO`,
on which the kernel marks nothing, and checks all of its directories. POSIX allows a rename that fails with `EIO` to have had its effect. This costs a third query.
`test_directory_that_escapes_a_replacing_rename_is_not_removed` shows it. The first version failed every such call under masters of 0.1.0, which do not report a deletion; at level 1 the check is an empty update. Answering success and revoking the node was rejected: `getdents` on a marked directory would still return no entries.
