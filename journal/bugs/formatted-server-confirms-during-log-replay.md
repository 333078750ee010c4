# A formatted server confirmed masters that were still replaying their log

**Found by** a model that tested [the fix for new servers](new-server-confirms-rolled-back-masters.md).

**How it showed.** The masters of a cluster that had been raised to level 3 returned with old disks, beside one formatted chunkserver. Followers reported an
acknowledged file as absent, and acknowledged a `mkdir` after a failover.

**Cause.** A follower accepted the empty stamp while its state was still at level 2, and kept that confirmation after it had applied the raise.

**Fix.** A change of the feature level withdraws the confirmation, as the removal of the confirming server does. The master then chooses a server again.

**Cost.** After `raise-feature-level`, each master gives a retryable refusal for up to 50 ms.

**Dropped attempt.** Accepting an empty stamp only after a read index also fixed it. The additional requests changed the schedule of every simulation, and
`SalvageTest.ShortReplicaWithOtherContentIsNotServedBesideAGoodOne` then failed: 2 of 10 reads timed out on the only good disk, which has a latency of 2 s and
also receives verifications. That weakness is independent of the confirmation, and is not fixed.

**Limit,** from the code only. A follower whose old disk dates from the creation of the cluster, after the first registration and before the first
reconciliation, accepted an empty stamp until [a later fix](formatted-server-confirms-by-its-name.md).

**Test.** `FormattedServerDoesNotConfirmAMasterThatAppliesLevel3Late` failed before the fix.
