# A purge, a withdrawn grant or a concatenation recalled no delegation

**Found.** A model that tested the masters compared `GetCurrentState()` with a query 5 s after each of them.

**Cause.** Only writes and truncations recalled, and a renewal checks no file.

**Fix.** A concatenation into a staging file recalls like a write. A paced sweep recalls the delegations of files that their holder cannot
read. The reply to a purge, a change of access or a move between teams waits for such a sweep and for the holders that it recalls.

**Test.** `PurgeEndsTheReadRight`, `MoveToAnotherTeamEndsTheReadRight`, `PurgeWaitsOnlyForTheHoldersOfItsFiles`, `ConcatenationIntoAStagingFileEndsTheReadRight` and
`DelegationEndsWithItsGrantAndReturnsWithIt` in `DelegationRecallTest`.

**Cost and limits.** A sweep visits at most 64,000 delegations a second, those of all teams, and these replies wait for up to two sweeps. They wait up to 1.8 s for a silent holder that has lost
a file, also through another team's concurrent change, for a holder whose key is revoked, and after a failover. A file that expires from the trash is found within 3 s.

**Failed attempts.** The first fix did not wait, for fear that any silent holder would delay every purge. A holder could then read for about 100 ms after the acknowledgement.
