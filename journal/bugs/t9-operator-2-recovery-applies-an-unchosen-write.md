# A recovery applied a write whose bytes a seal had discarded (partly open)

**Found by** a model that tested the operator's procedures.

**How it showed.** Power failed while only the leader had logged a mount's append. The cluster continued without that master. After `recover` on it, the acknowledged
bytes of that file and of another one in the chunk failed with "replica contradicts the committed checksum". Release 0.2.0 could still read them.
An overwrite replaced acknowledged bytes with bytes that no disk had.

**Cause.** As for [a compaction](t9-operator-1-recovery-applies-an-unchosen-compaction.md): the later leader cut the replicas to the chosen length, and the recovered state had a greater one.

**Fix.** While a master has stored no entry of the leader's term, the seal of an earlier term's chunk stops writes and checks the committed prefix, but leaves a longer
replica under its open name, as on a full disk. The first reconciliation of the disk after that master has caught up completes the seal. The recovered file has the write, whose outcome was unknown.

**Rejected.** `keeps_later_bytes` seals at the greater length, which later seals report as damage and which never matches the disk's digest.
Serving a shorter sealed replica would not save an overwritten range, and would serve bytes that no committed CRC confirms.

**Cost.** `SealReplicasRequest` has a new field, which earlier releases ignore. Such a replica keeps its uncommitted bytes and preallocated space, and can lack an index,
for about six hours at most after the master's return.

**Test.** The three tests of writes in `UnchosenCommitTest` fail without the fix.

**What remains.** The bytes are still lost if all three replicas are replaced, since a copy has only the committed prefix; if the chunk's committed bytes are purged or overwritten;
and under a leader or chunkservers of an earlier release. `test_recovery_finds_the_bytes_of_an_unchosen_commit` is an expected failure for the first two.
