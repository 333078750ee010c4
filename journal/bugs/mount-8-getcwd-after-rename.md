# `getcwd` failed after a rename

**Found.** A model that tested the mount polled the old name of its current directory during a rename.

**Cause.** The negative reply for the old name reached the kernel after the dentry had moved, and the kernel unlinked it.

**Fix.** The kernel then looks the old name up once more. For 5 s after the move of a directory that has been entered, each lookup of its
old name starts a lookup of the new one, which links the dentry again.

**Test.** `test_current_directory_keeps_its_path_beside_lookups`. `getcwd_reports_removed_directory.py` gives 60 of 60 right answers in both
modes.

**Cost and limits.** `getcwd` can still fail between the two lookups. The caller holds the parent's lock then, so it cannot be made to wait
for the repair.

**Failed attempts.** The first version also reacted to the lookups of probes. A model that reviewed it rotated three directories, and the
probes started each other until there were 1,500 threads (review2-1). A node now has one such probe at a time;
`test_rotation_of_entered_directories_starts_few_threads` shows it.

A later attempt answered `EINTR` instead of `ENOENT` while an entered directory was at that name or had just left it, because `fuse_dentry_revalidate` keeps the dentry after that error. Each run had
200 renames by another mount beside a loop of `stat`, on a loaded machine. It was withdrawn, because every variant fails ordinary calls and none removes the wrong answer.

| `EINTR` | Renames with a false removal | With `EINTR` during the rename | After it had returned |
|---|---|---|---|
| Never | 190 | 0 | 0 |
| Until the move begins | 84 | 190 | 0 |
| For another 1 ms | 43 | 197 | 0 |
| For another 20 ms | 1 | 199 | 181 |

**What remains.** `test_current_directory_never_appears_removed_during_a_rename` is an expected failure, and no reply can fix it. A thread can be delayed for any time between finding the dentry and sending its
request. That request equals a new lookup of the old name, which must get `ENOENT`, and `ENOENT` unlinks the dentry. A dentry with a timeout is not revalidated, but a disconnected mount would then resolve old names.
