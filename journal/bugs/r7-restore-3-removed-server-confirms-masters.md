# A removed server that still ran confirmed rolled-back masters

**Found by** a model that tested the restore fixes. All masters returned with old disks while only a removed chunkserver ran. They listed the old namespace
and acknowledged changes.

**Cause.** Since a removed server stays unregistered, it receives no leader stamps, but its last one still counted as a confirmation.

**Fix.** Its stamp can freeze the cluster, but confirms nothing and does not satisfy `accept-restore`. That left followers serving reads, because they
can hear the server before they have applied its removal. A master now withdraws a confirmation that rests on a removed server.

**Limit.** Masters whose state precedes the removal take it for a registered server that has missed the later changes.

**Test.** `RemovedServerDoesNotConfirmMastersWithOldDisks` failed before the fix.
`RemovedServerDoesNotConfirmAMasterThatAppliesTheRemovalLate` covers the followers.

**Still open,** found by a model that tested this fix. If the masters' old disks precede the removal, they take the removed server for a registered one, and acknowledge
changes while all others are down. A newly formatted chunkserver confirms them too, as it did before. No fix was tried, and the README's test does not cover this case.
