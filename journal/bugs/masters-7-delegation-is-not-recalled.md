# A purge, a withdrawn grant or a concatenation recalled no delegation

**Found.** A model that tested the masters compared `GetCurrentState()` with a query 5 s after each of them.

**Cause.** Only writes and truncations recalled, and a renewal checks no file.

**Fix.** A concatenation into a staging file recalls like a write. A paced sweep recalls the delegations of files that their holder cannot
read; it starts within 100 ms of a purge or a change of access, and every 3 s.

**Test.** `PurgeEndsTheReadRight`, `ConcatenationIntoAStagingFileEndsTheReadRight` and `DelegationEndsWithItsGrantAndReturnsWithIt` in
`DelegationRecallTest`.

**Cost and limits.** The acknowledgement does not wait for the sweep, so a holder can read the unchanged content for that much longer. A
sweep visits at most 64,000 delegations a second.

**Failed attempts.** Waiting for the sweep was rejected: any team's silent holder would delay every purge.
