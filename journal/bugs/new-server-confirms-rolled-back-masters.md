# A new, formatted or later removed server confirmed rolled-back masters (partly open)

**Found by** a model that tested [the fix for removed servers](r7-restore-3-removed-server-confirms-masters.md).

**How it showed.** All masters returned with old disks while only such a chunkserver ran. They reported an acknowledged file as absent, and acknowledged a `mkdir`.

**Cause.** Any stamp without a conflict confirmed the masters, also an empty one or that of an unknown server. A removed server received no stamp after its removal,
so masters that had lost the removal found no conflict either.

**Fix.** Only a registered server confirms, and from feature level 3 on only with a stamp, unless the state has no reconciled disk and no chunk. Until then the leader
registers no other server, which would confirm it after the next restart. A removed server that still runs receives the leader's stamp every 2 s.

**Wrong guess.** The first version required a stamp at every level. Leaders of 0.1.0 reconcile disks without one, so four upgrade tests found a cluster that never started.

**Cost.** If all chunkserver disks are lost and the masters restart, the operator must run `accept-restore`. The clients' error says so.

**What remains, and why.** A listed server that was down during all lost changes confirms the masters, also if one of these changes removed it. The masters and that server then have
exactly the disks of a healthy cluster that lost power when the old disks were current. To tell them apart, masters must wait for more servers, which
[was tried and withdrawn](tools-2-second-group-after-recovery.md). Below level 3, a formatted server with a listed name also confirmed them, until [a later fix](formatted-server-confirms-by-its-name.md).

**Tests.** These of `RestoreOrderTest` failed before the fix: `FormattedServerDoesNotConfirmMastersWithOldDisks`, `RestartedRemovedServerDoesNotConfirmMastersWithOldDisks`,
`RemovedServerFreezesMastersWhoseDisksPrecedeItsRemoval` and `AcceptanceConfirmsMastersAfterTheLossOfAllChunkserverDisks`.
`test_rollback_is_detected_beside_a_server_that_missed_its_removal` is an expected failure.
