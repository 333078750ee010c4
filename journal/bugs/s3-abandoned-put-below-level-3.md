# Below level 3, an abandoned S3 put recreated a deleted key

**Found by** the model that fixed [the same fault at level 3](s3-16-absent-key.md).

**Cause.** The frozen log of levels 1 and 2 cannot require that a path has stayed absent.

**Fix.** Each master keeps the history of removals outside the replicated state, and lookups return its version. Just before its proposal, the leader checks that the path is
absent and has no later removal. Otherwise it logs the publication with a condition that fails. A master that has loaded a snapshot refuses older versions, and the gateway repeats its lookup.

An [earlier design](s3-abandoned-delete-below-level-3.md) assumed that the leader must wait for pending publications. It need not: an S3 delete is proposed only
while its file is present, and then the check fails too.

**Test.** `OlderLevelTest.PublicationRequiresAPathThatHasStayedAbsent` and `test_abandoned_put_below_level_3_does_not_recreate_a_deleted_key`.

**Cost.** The memory for 65,536 removals, as at level 3.

**What remains.** Masters of earlier releases give no version and check none. A put that spans the raise to level 3, and a key that ends in `/`, were
[fixed later](s3-abandoned-directory-key-at-level-2.md).
