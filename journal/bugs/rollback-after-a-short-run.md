# A rollback of all masters went undetected

**Found by** CI: `test_wrong_master_group_deletes_nothing[old]` failed in about one of four runs on an idle machine.

**How it showed.** The cluster started, acknowledged a file and stopped within a second. With the masters' earlier directories it started without a freeze.

**Cause.** Reconciliation sends the leader's stamp before a disk becomes writable, but the chunkserver stored it at once only if the disk had no stamp.
Otherwise the next seal or the check that runs every second did. After a short run, the `fence` files still had the stamp of the run before.

Reading the code showed a second way. The leader compared only the order of ballots and indexes. If the old masters went through further terms before a
chunkserver reported, both were higher than those of the lost history.

**Fix.** A listing stores the stamp of a new leader before its reply. The leader also checks that the sender of a stamp appended the log entry at the stamp's index.

**Wrong guess.** That two histories had equal ballots. Their rounds were equal, but a ballot includes a random boot id.

**What remains.** A chunkserver knows only the stamps that it was sent, and stores other stamps within a second. The second check needs the entry, so it does not
apply once the old masters have compacted their log beyond it.

**Cost.** Up to three syncs for each disk when it is first listed after a start or a failover.

**Tests.** `MasterRollbackTest.RollbackOfARunThatEndsWithItsFirstWriteIsDetected` and `RollbackIsDetectedAfterLaterTermsHaveReusedTheLostIndexes` failed before the fix.
