# Low free space removed the parity of other files

**Found by** a model that followed the leads of the design review, and one that ran the known bugs (known-1, N10).

**How it showed.** A rack restart of five seconds at 41% use, or one purge at 91%, left over 50 of 59 encoded files without parity.

**Cause.** One sample of under 10% writable space, which ignored silent servers, removed every stripe with a vacancy.

**Fix.** A nearly full cluster replaces such stripes, one at a time if need be, and silent servers count with their last heartbeat. Only when full disks refuse all writes are a few stripes removed. The removal of half-vacant stripes in a cluster with too few servers is gone too. See [the design](../stripe-release.md).

A model that tested this found that the members of such a stripe then waited for 16 writable chunks, which a small purge never frees. One new stripe at a time may now use all the space too (`MembersOfARemovedStripeRegainParityInTheFreedSpace`). Its script still failed in one of two runs, with a job that stayed pending or was repeated. The likely reason is that the encoder stores both parity chunks on one disk first, and no disk has gained room for two.

**Rejected.** Hysteresis alone: the removal at 91% was needless however long the condition lasted.

**Test.** `StripeReleaseTest.RestartOfARackWithTheFreeSpaceRemovesNoStripe`, `NearlyFullClusterReplacesAStripeWithOneVacancy` and `ClusterWithoutSpaceRemovesOnlyTheStripesThatMakeRoom` failed before the fix.

**Cost.** In a nearly full cluster, a purge frees space after the next pass and its jobs, instead of at once.
