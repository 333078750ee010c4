# Deaths during a freeze let a minority of the chunkservers accept a restore

**Found by** a model that tested the fixes of the masters (`frozen_masters_shrink_the_quorum_of_their_acceptance.py`).

**How it showed.** Four of seven racks stopped during the freeze, and `accept-restore` succeeded without `--without-quorum`. The earlier masters then started with those four racks, returned an overwritten file and acknowledged changes.

**Cause.** The leader declared deaths once a quorum had reported at any time, and dead servers do not vote.

**Fix.** It declares none until its state is confirmed, which for a restore follows the acceptance. The exception is a server that runs under a new name, which could otherwise not register.

**Rejected.** Requiring a quorum of running servers for each death still shrinks the quorum in two steps.

**Cost.** A server that stops during a freeze stays suspect. If half of them are lost then, the acceptance needs `--without-quorum`.

**Tests.** `HistoryConfirmationTest.SilenceDuringAFreezeDoesNotShrinkTheQuorumOfTheAcceptance` failed before the fix.
`ColdReportTest.FrozenMastersDoNotVouchForDeletedMembers` waited for a death during the freeze. Its server is now dead in the backup, and its assertions are unchanged.
