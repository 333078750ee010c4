# A recovery applied a write whose bytes a seal had discarded

**Found by** a model that tested the operator's procedures.

**How it showed.** Power failed while only the leader had logged a mount's append. The cluster continued without that master. After `recover` on it, the acknowledged
bytes of that file and of another one in the chunk failed with "replica contradicts the committed checksum". Release 0.2.0 could still read them.
An overwrite replaced acknowledged bytes with bytes that no disk had.

**Cause.** As for [a compaction](t9-operator-1-recovery-applies-an-unchosen-compaction.md): the later leader cut the replicas to the chosen length, and the recovered state had a greater one.

**Failed attempt.** While a master had stored no entry of the leader's term, the seal of an earlier term's chunk left a longer replica under its open name.
The recovered file then had the write, but [an ordinary rack loss left replicas without an index](t9-unsealed-replicas-after-a-failover.md), so the change was undone.
Only a write to a chunk without committed bytes is protected, by the fix for compactions.

**Rejected.** `keeps_later_bytes` seals at the greater length, which later seals report as damage and which never matches the disk's digest.
Serving a shorter sealed replica would not save an overwritten range, and would serve bytes that no committed CRC confirms.

Keeping the bytes would not help if all three replicas are replaced, since a copy has only the committed prefix, or if the chunk's committed bytes are freed.
That includes an unchosen publication, a lead of a model that tested the fixes: the upload's chunks are deleted when its session expires, and the recovery replaces the old file with a lost one.

**Test.** `test_recovery_finds_the_bytes_of_an_unchosen_commit` is an expected failure for an append, an overwrite, a publication, a purge and moved replicas.

**Fixed in 0.4.0** by a [change of design](../uncommitted-suffix.md).
