# An accepted restore could have a lower or equal restore epoch

**Found by** a model that tested the operator's tools (`override_leaves_given_up_group_usable.py`, `override_lets_one_old_master_stop_the_cluster.py`,
`two_restores_share_an_epoch.py`).

**How it showed.** After `accept-restore --override-later-restore`, the given-up masters served old data and could be accepted, and one of them that started
stopped the accepted group. After a restore under a fast clock, later restores of one backup shared an epoch, so a given-up master joined the accepted group.

**Cause.** Everything takes the greater restore epoch for the newer group, and [the override](abandoned-restore-is-accepted.md) accepted a lower one. An epoch
that the clock had not reached was only incremented.

**Fix.** The override is removed. The acceptance is refused if a chunkserver has obeyed another restore with a greater or equal epoch, and names the value for
`--min-restore-epoch`, with which the operator repeats the restore. A clock that is far behind the state's epoch still contributes its second of the hour.
A future epoch hid the time of the acceptance from the suspension of trash expiry, so both are now checked.

**Rejected.** Ordering the groups by the epoch of their acceptance: the masters' protocol and the clients would need a second order beside the first.

**Cost.** Such a restore must be repeated, and inherits the wrong time. Below feature level 3, that time extends the protection of the previous backup, and a
restart of the masters ends the suspension of trash expiry.

**Tests.** `RestoreOrderTest.AcceptanceNeedsAnEpochAboveThatOfTheGivenUpMasters`, `RestoresOfABackupWithAFutureEpochGetDifferentEpochs` and
`TrashOutlastsARestartAfterARestoreWithAFutureEpoch` each fail without their rule. `RestoreOnAHostWithASlowClockCanBeAccepted` now repeats the restore.
