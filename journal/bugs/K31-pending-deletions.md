# Purged data counted against no limit

**Found.** A review listed it, and a model that tested the masters filled 1,285 MiB of each disk against a limit of 1,152 MiB with a loop of
`put` and `rm --purge` (`deleted_replicas_are_not_charged.py`).

**Cause.** The charge for a chunk ended with its record, 15 minutes before its replicas are deleted.

**Fix.** Each master notes the owner and length of a removed chunk until the first of its deletions completes; waiting for all three would
charge a team for a dead disk. The leader adds those bytes to the team's overhead before it logs an allocation, so this works at every level.

**Test.** `QuotaChargeTest.PurgedChunksCountUntilOneReplicaIsDeleted`.

**Cost and limits.** A team can purge and rewrite at most twice its quota plus the allowance in each `gc.deletion_delay`. The first fix kept the notes out of
snapshots, so a leader that had just loaded one allowed that amount once more. From level 3 each pending deletion stores the owner, and loading a snapshot
rebuilds the notes; the test now reloads its state. That had [a regression](t7-clients-2-freed-chunks-charged-after-restart.md). Below level 3 the format is frozen, and the gap remains.
