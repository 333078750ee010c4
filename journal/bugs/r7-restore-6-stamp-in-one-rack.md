# The periodic stamp reaches one rack (open)

**Found by** a model that tested the restore fixes. A rollback of all masters undid a rename that was 8 s old without a freeze, while one particular rack was down.

**Cause.** `SendStampsPeriodically` stops once one server has accepted the applied index.

**Failed attempts.** Sending until three racks hold the index, at three requests a second or at one, detected the rollback. With both,
`SalvageTest.ShortReplicaWithOtherContentIsNotServedBesideAGoodOne` failed: reads timed out on the only good disk, which has a latency of 2 s. The likely cause is
that the syncs of the additional stamps delay them. Both were reverted.

**Test.** `test_rollback_is_detected_while_any_two_racks_are_down`, an expected failure.
