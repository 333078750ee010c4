# Deaths during a freeze let a minority of the chunkservers accept a restore

**Found by** a model that tested the fixes of the masters (`frozen_masters_shrink_the_quorum_of_their_acceptance.py`).

**How it showed.** Four of seven racks stopped during the freeze, and `accept-restore` succeeded without `--without-quorum`. The earlier masters then started with those four racks, returned an overwritten file and acknowledged changes.

**Cause.** The leader declared deaths once a quorum had reported at any time, and dead servers do not vote.

**Fix.** It declares none until its state is confirmed, which for a restore follows the acceptance. The exception is a server that runs under a new name, which could otherwise not register.

**Second fix.** The same model reached the same result by starting two new racks, which registered during the freeze and voted (`new_chunkservers_vote_for_an_acceptance.py`). An unknown server without a stamp now registers only after the confirmation; see
`test_new_chunkservers_do_not_vote_for_the_acceptance_of_a_restore`.

**Regression of the first version.** After a power cut in a cluster that had once been restored, a lost rack and an empty, read-only disk left too few servers that could store the epoch, and the death of that rack no longer ended the wait.
A server with a disk that was reconciled in this epoch may die again, because that proves an earlier confirmation; see `RestoredClusterRestartsWithoutARackAndWithAnUnwritableEmptyDisk`.

**Rejected.** Requiring a quorum of running servers for each death still shrinks the quorum in two steps.

**Cost.** A server that stops during a freeze stays suspect. If half of them are lost then, the acceptance needs `--without-quorum`.

**Tests.** `HistoryConfirmationTest.SilenceDuringAFreezeDoesNotShrinkTheQuorumOfTheAcceptance` failed before the fix.
`ColdReportTest.FrozenMastersDoNotVouchForDeletedMembers` waited for a death during the freeze. Its server is now dead in the backup, and its assertions are unchanged.

**Third fix.** Another model let the known racks report first, and stopped four of them later. Between the new epoch and its confirmation, the leader stamps every server, so the new racks had a stamp, registered and voted.
No unknown server registers in that state now. The second case of `test_new_chunkservers_do_not_vote_for_the_acceptance_of_a_restore` failed before.

**Fourth fix.** That model then repeated the restore after an acceptance that had failed. The new racks kept the stamp of that attempt, and registered during the next freeze. An unknown server now gets no stamp before the confirmation.
Its script passes; the third case of the test has that sequence.
