# A recovered replica file waited for the backoff of its chunk

**Found by** a model that tested the core in the last round (`restored_replica_waits_for_backoff.py`), and independently by a
model that tested the operator's tools (tools-9).

**How it showed.** After the file of a lost chunk was copied back and its server restarted quickly, the only copy was not
replicated for as long again as the chunk had been lost.

**Cause.** Only a change in the set of readable disks ended a backoff, and a quick restart is none.

**Fix.** The set includes each server's registration, and a new registration makes the leader assess the disk's chunks if any
chunk is in a backoff.

**Cost.** One walk of a restarted disk that has bad replicas or pending deletions.

**Tests.** `RepairFailureTest.RestartEndsTheBackoffOfALostChunk` failed before the fix. The first script passes. The second waited
60 s for 11 failures, which now take longer because they are [all counted](repair-7-repair-retries-source.md); a copy that waits
for nine passes.
