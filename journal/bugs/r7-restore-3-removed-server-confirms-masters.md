# A removed server that still ran confirmed rolled-back masters

**Found by** a model that tested the restore fixes. All masters returned with old disks while only a removed chunkserver ran. They listed the old namespace
and acknowledged changes.

**Cause.** Since a removed server stays unregistered, it receives no leader stamps, but its last one still counted as a confirmation.

**Fix.** Its stamp can freeze the cluster, but confirms nothing and does not satisfy `accept-restore`. That left followers serving reads, because they
can hear the server before they have applied its removal. A master now withdraws a confirmation that rests on a removed server.

**Test.** `RemovedServerDoesNotConfirmMastersWithOldDisks` failed before the fix.
`RemovedServerDoesNotConfirmAMasterThatAppliesTheRemovalLate` covers the followers.

Masters whose disks precede the removal, and new servers, have [a later fix](new-server-confirms-rolled-back-masters.md).
