# A mount read old content after a write by path, or in a batch

**Found.** The racing rename was known from a review. A model that followed up earlier leads reproduced it, and found that a file which is
first opened while a batch waits is missed too (leads-6).

**Cause.** The leader resolved the targets once, before it waited for other holders.

**Fix.** It resolves them again after each wait, and waits for unapplied renames that can affect a path. No read right is granted for a file
with the name of a pending write.

**Test.** `DelegationRecallTest.RenameOntoThePathOfAWaitingWrite` and `WriteThatFollowsAnUnappliedRename`. The batch has only
`mount_reads_old_content_after_commit.py`.

**Cost and limits.** After eight rounds, the write is refused retryably. Only renames by a caller that can write the file delay it.
