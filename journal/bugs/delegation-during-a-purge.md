# A delegation outlived a visible purge

**Found by** a model that checked a record of requests with a stricter checker. `GetCurrentState()` returned a state after a query had found the file purged,
in 13 of 20 tries with a client timeout of 150 ms, and only before the purge was acknowledged.

**Cause.** A purge recalled delegations after its commit, and delayed only its acknowledgement. So did a withdrawn grant, a revoked key and a move between teams.
The removal of a team, the end of a staging file and the expiry of the trash were left to the periodic sweep.

**Fix.** The leader names what such a mutation makes unreadable by a prefix, recalls those read rights before the proposal, and grants none until it is applied. It first waits for
the moves that are already proposed, and later moves of the team recall their own files. Staging files, and files in their last minute in the trash, get no read right. The log is unchanged.

**Rejected and failed.** Recalling all files of the team would let any stopped holder delay every purge. Making moves wait for the purge can starve them. The first version shared the conflicts
of a sweep among its waiters, so a rename waited for the holder of another directory.

**Test.** These failed before the fix: `ReadRightEndsBeforeAPurgeIsVisible`, `MoveIntoAWaitingPurgeEndsTheReadRight`, `PurgeThatFollowsAnUnappliedRename`,
`ReadRightEndsBeforeALossOfAccessIsVisible`, `StagingFileHasNoReadRight` and `ReadRightEndsBeforeTheFileLeavesTheTrash`.

**Cost.** While delegations exist, a purge waits for the moves in the log, and that of a tree or of the trash for a second sweep. A stopped holder now delays the commit, not only the reply,
and meanwhile also the renames and removals of its files.

**Regression,** found by a model that tested this fix. The sweep before the proposal covered all teams, so 600,000 unrelated delegations delayed a purge or a revocation by 9 to 31 s.
It now covers only the teams with access, which take turns. `DelegationsOfOtherTeamsDoNotDelayAPurge` failed before that. The reply needed [another fix](purge-reply-waits-for-other-teams.md).
That sweep first marked its start with the file id zero, which the administrator's root has too, so it never ended beside a mount of `/`. Another model found that
(`PurgeEndsBesideADelegationOfTheRoot`).

**Limits,** from the code. A `trash.lifetime` of a few seconds ends before the sweep. A purge by a relative path can miss a right that is granted between the application of a rename
of its directory and its own, if both are in the log together. The sweep then ends it as before.
