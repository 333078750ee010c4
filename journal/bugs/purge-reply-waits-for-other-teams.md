# The reply to a purge waited for the delegations of all teams

**Found by** a model that tested [an earlier fix](delegation-during-a-purge.md), as a lead: 18 to 25 s with 360,000 delegations. In the simulation, two purges took 1.0 s beside 32,000 delegations of an unrelated team.

**Cause.** The sweep before the proposal covered only the teams with access, but the reply waited for the end of the current sweep of all delegations, and for another one.

**Fix.** After a purge by an absolute path, the reply also waits only for the sweeps of the teams with access.

**Test.** The time limit for the replies in `DelegationsOfOtherTeamsDoNotDelayAPurge` failed before the fix.

**Cost and limits.** No cost. The teams with access are still swept twice, at 64,000 delegations a second. A change of access, a move between teams and a purge by a relative path still wait for a sweep of all delegations.
