# The recovery from a `--no-purge` key dropped later files and rotated directories (keys-1, keys-2, keys-5, keys-6, followup-6)

**Found by** two models that tested restricted keys. With exit status 0, the owner's new files stayed in the trash or returned as drafts, and two of three rotated
generations were at no path. A quota or an empty directory stopped the recovery, and a repetition restored garbage.

**Cause.** It restored the oldest whole trash entry of each path. That cannot merge two directories, the trash had no record of a directory's rename or of who wrote a file, and each run consumed what the next needed.

**Fix.** A new algorithm at feature level 5; see [the design](../tree-recovery.md). At level 4 the old one remains, but names what it leaves out, and fails if that is a directory with files.

**Test.** `tests/cluster/cli/test_tree_recovery.py`, which includes random attacks with renames and repeated recoveries.

**Cost.** See the design.
