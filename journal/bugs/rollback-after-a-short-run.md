# A rollback of all masters went undetected

**Found by** CI: `test_wrong_master_group_deletes_nothing[old]` failed in about one of four runs on an idle machine.

**How it showed.** The cluster started, acknowledged a file and stopped within a second. With the masters' earlier directories it started without a freeze.

**Cause.** Reconciliation sends the leader's stamp before a disk becomes writable, but the chunkserver stored it at once only if the disk had no stamp.
Otherwise the next seal or the check that runs every second did. After a short run, the `fence` files still had the stamp of the run before.

Reading the code showed a second way. The leader compared only the order of ballots and indexes. If the old masters went through further terms before a
chunkserver reported, both were higher than those of the lost history.

**Fix.** A listing stores the stamp of a new leader before its reply. The leader also checks that the sender of a stamp appended the log entry at the stamp's index.

**Second fix.** A model that tested the first (`rollback_with_open_chunk.py`) lost 70 s of synced appends without a freeze: appends to open chunks and changes of
the namespace cause no stamped request. While the log grows, the leader now sends its stamp to one server a second, in turn.

**Wrong guess.** That two histories had equal ballots. Their rounds were equal, but a ballot includes a random boot id.

**What remains.** The commits of the last two seconds may have left no stored stamp; closing that gap would make each commit wait for a chunkserver's sync.
The comparison with the log entry does not apply once the old masters have compacted their log beyond it
(`test_rollback_is_detected_after_the_old_masters_compacted_their_log`, an expected failure). It would need the past ballots in snapshots, which was not tried.

**Cost.** Up to three syncs for each disk when it is first listed after a start or a failover. One request a second, and one sync on each disk of its server.

**Tests.** `MasterRollbackTest.RollbackOfARunThatEndsWithItsFirstWriteIsDetected`, `RollbackIsDetectedAfterLaterTermsHaveReusedTheLostIndexes` and
`RollbackOfChangesThatInvolveNoChunkserverIsDetected` failed before their fixes.
