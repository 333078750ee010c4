# An abandoned restore could be accepted beside its successor

**Found by** a model that tested [the fix for a slow clock](t3-operator-12-restore-with-slow-clock.md). It was a known issue.

**How it showed.** Masters were restored but not accepted, and a second restore on other hosts was. When the first ones started again,
`accept-restore` succeeded on them, and they acknowledged changes.

**Cause.** They see what a new restore on a host with a slow clock sees, so every pending restore was exempt from the refusal. The check also
preceded the wait for the first chunkserver, so it missed one that started at that moment.

**Fix.** Only the operator can tell the two cases apart. The acceptance is refused and names `--override-later-restore`, which permits it for a pending
restore. The check is repeated after the wait.

**Test.** `RestoreDataTest.AbandonedRestoreIsNotAccepted` and `AbandonedRestoreIsNotAcceptedWhileTheChunkserversStart` failed before the fix.

**Cost.** A restore with a slow clock needs the option, and so a client of this release. `RestoreOnAHostWithASlowClockCanBeAccepted` passed it. The option was
[later replaced](t7-operator-2-override-keeps-lower-epoch.md).
