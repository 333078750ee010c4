# A recovery applied a compaction whose chunk had been deleted

**Found by** a model that tested the operator's procedures.

**How it showed.** A leader lost its followers during a compaction job, logged the job's commit alone, and stayed down. The others continued and were lost later.
After `recover` on the former leader, a file that nobody had changed was `LOST`. Release 0.2.0 has the bug too.

**Cause.** `recover` [must adopt the survivor's whole log](recovery-applies-a-refused-request.md). The later leader knew no commit to the job's chunk, and deleted its replicas.

**Fix.** While a master has stored no entry of the leader's term, the leader keeps the replicas of earlier terms' chunks that were removed without a committed byte
(`UnchosenCommits`). This changes no log command, so it applies at every feature level.

**Rejected.** Skipping the compactions after the survivor's commit index would undo chosen ones whose sources are gone, and would not help a client's write to a new chunk.
Keeping every chunk of an earlier term would keep a purge from freeing space after the loss of the leader's rack.

**Cost.** After a failover, those replicas and orphans whose deletion was pending keep their space until the absent master returns or is replaced.
A new leader copies the ids of the open and unconfirmed chunks.

**Test.** `UnchosenCommitTest.CompactedFileIsReadableAfterARecovery` fails without the fix.
[The related bug](t9-operator-2-recovery-applies-an-unchosen-write.md) lists what remains.
