# One check decides every replica deletion

**Problem.** The delay, the background policy, reachability, the restore state, unchosen commits, redundancy
and verification were tested in three classes, and two kinds of hold in the state machine. An operator saw
only a count of pending deletions, and no held chunk at all.

**Decision.** `DeletionChecker::FindBlocker` returns the first reason to keep a replica. The deleter, the
drain and `status` call it.

- The holds for backups and lagging masters stay in the state machine. As conditions on a pending deletion,
  their chunks would be unlisted and not repaired. The check reports them but does not apply them.
- The delay precedes the verification. In the other order, a verification would be one delay old at the deletion.
- A drain skips the conditions for sending a deletion, because it sends none.

**Counts for `status`.** Only the last option was built, and none was measured.

1. Scan at each request: linear in the pending deletions, on the leader's loop.
2. Let the deleter count: it first visits a disk after the delay, and never sees held chunks.
3. A paced background pass with the same function. Its counts lag, by about a second for each 100,000 replicas.
