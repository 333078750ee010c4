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

**What remains.** `test_current_directory_never_appears_removed_during_a_rename` is an expected failure. `fuse_dentry_revalidate` unlinks the dentry after every reply but the same
node, `ENOMEM` or `EINTR`. The first would find a name that the masters have already removed, and the others would fail an ordinary `stat`, so neither was built.
