# `fsck` reports files with only suspect replicas as lost

**Found by** a model that tested the core, with three followers cut off from the chunkservers and in 2 of 295 checks during restarts of the chunkservers.
A model that tested the operator's tools saw it in checks that overlapped `accept-restore`. `fsck --deep` exited with 1 for intact, readable files.

**Cause.** The masters call a replica `suspect` while its disk is not reconciled or a majority of them does not hear its server. The check counted such a replica
as unreadable without asking it.

**Fix.** If a range would count as lost, the check is repeated with the suspect replicas, with or without `--deep`. One that answers makes the range readable,
but does not count as a rack, so the range is reported as under-replicated.

**Test.** `SuspectReplicasAreAskedBeforeARangeCountsAsLost`.

**Cost.** A range whose servers are all silent but not yet dead is still reported as lost, now after up to three calls of 5 s instead of at once.
Asking every suspect replica was rejected, because a single silent server would cause that delay for each of its files.
