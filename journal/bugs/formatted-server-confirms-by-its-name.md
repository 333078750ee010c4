# A formatted server confirmed rolled-back masters by its name (partly open)

**Found by** a model that fixed [the confirmation during a log replay](formatted-server-confirms-during-log-replay.md).

**How it showed.** All masters returned with old disks, beside one formatted chunkserver with a listed name. Below level 3, or with disks from before the first
reconciliation, they reported an acknowledged file as absent, and acknowledged a `mkdir`. One follower with such a disk was confirmed too.

**Cause.** In those states a healthy server can lack a stamp, so an empty stamp counted. The masters identified its sender only by name.

**Fix.** A server without a stamp must also report a listed disk, unless none is listed. Formatting changes the disk id. The log and the messages are unchanged.

**Rejected.** A read index before a follower accepts an empty stamp helps only if the leader's state is later, and not below level 3.

**Cost.** Also below level 3, masters that restart after the loss of all chunkserver disks need `accept-restore`.

**What remains, and why.** Masters whose disks precede the registration of the first chunkserver disk have exactly the state of a new cluster, which serves
without chunkservers. They freeze once a server with a stamp reports. `test_rollback_to_before_the_first_registration_is_detected` is an expected failure.

**Tests.** These of `RestoreOrderTest` failed before the fix: `FormattedServerDoesNotConfirmMastersWithOldDisksAtLevel2`,
`FormattedServerDoesNotConfirmMastersWhoseDisksPrecedeAnyReconciliation` and `FormattedServerDoesNotConfirmAFollowerThatAppliesTheReconciliationLate`.
`ServerWithoutAStampConfirmsMastersAfterAPowerCutOfANewCluster` covers the healthy case.
