# Below level 3, an abandoned S3 delete removed a newer object

**Found.** The model that [fenced abandoned requests](s3-16-abandoned-request.md) at level 3 listed it. A gateway that was paused during a delete, and resumed
after its client had left and put the key again, removed the new object within 100 tries at level 2.

**Cause.** The frozen log of levels 1 and 2 ignores the id that a removal expects.

**Fix.** The leader checks the id. It tracks the proposals that can take an entry from its path, and waits until none concerns the entry or an ancestor,
so the id is the same when the log reaches the removal. After a mismatch it logs a mutation that always fails with the same code, because a deposed leader
could otherwise call a file absent, and the delete would succeed without effect.

This replaces a check for a mount's `rmdir` and `rename`, which knew only renames of the last name, and did not log its refusal.

**Test.** `OlderLevelTest.RemovalRequiresTheExpectedFile`, `OlderLevelTest.RemovalKeepsAFileWhoseProposalIsPending` and
`test_abandoned_delete_at_level_2_keeps_a_newer_object`. `OlderLevelTest.DeposedLeaderDoesNotReportAFileAsAbsent` passes without the fix too.

**Cost and limits.** A delete waits for pending mutations of its key and of its directories. After a failover, the error of a repeated request can have
the text of the logged substitute. An older leader ignores the id.

**What remains.** A key that ends in `/` can keep its id, and an absent key has none, so this fix protects neither. A history of removals in the leader's memory was designed, but not built. Below level 3 a change of attributes advances no version that a
lookup could name, and the check would have to order batched publications too. The [absent key](s3-abandoned-put-below-level-3.md) and the [directory](s3-abandoned-directory-key-at-level-2.md) were fixed later.
