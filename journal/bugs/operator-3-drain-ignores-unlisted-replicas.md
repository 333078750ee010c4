# `drain` called a server with the only replicas safe to remove

**Found by** a model that tested the operator's procedures (`drain_ignores_unlisted_last_replicas.py`).

**How it showed.** Replica files that had been copied to a spare server, or that had moved there after a restored backup, were the only
ones. `drain` of that server succeeded at once, and so did `remove-server`.

**Cause.** Both counted only the replicas in the chunk table. A copied file is a pending deletion that repair may use as a source. A
frozen cluster reconciles no disk, and a disk that has just registered has not been listed, so their content is unknown.

**Fix.** Once no listed replica remains, both commands apply the deleter's own rule (`ReleaseChecker`) to each pending deletion on the
target. They also wait for the listing of each available disk, and for the end of a freeze. The check is in the leader, so it holds at every
feature level. A dead server's unknown content does not block, or a server that died before its first listing could never be removed.

**Regression of the first version.** A model that tested the fix showed that one lost chunk blocked the drain of every server to which a copy
of it had failed (`lost_chunk_blocks_unrelated_drain.py`): a failed copy leaves a pending deletion without a file. The drain and the deleter now ask
the disk, and end such a deletion (`FailedCopiesOfALostChunkDoNotBlockTheDrainOfTheirDestinations`). A server that dies within
`gc.deletion_delay` of such a copy cannot be asked, so it cannot be removed until the chunk is repaired or its files are purged.

**Cost.** A drain can wait for the verification of three replicas of each chunk with an unlisted copy on the target.

**Tests.** `ReplicaReleaseTest.DrainAndRemovalWaitForAnUnlistedLastReplica` and `DrainWaitsForTheVerificationOfTheListedReplicas` failed
before the fix. The original script passes in both modes.
