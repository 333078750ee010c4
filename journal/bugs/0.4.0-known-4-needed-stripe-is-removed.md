# The leader removed a stripe that a file or a backup needed

**Found by** a model that ran the known bugs (known-4, known-5, N4).

**How it showed.** After a restore whose servers with moved members started late, and after an outage of six servers, a chunk that parity could have rebuilt was lost.

**Cause.** A stripe counted as useless if the listed replicas of three members were missing, even if a file depended on it. Holds did not count at all.

**Fix.** No stripe goes while [a live member lacks three copies](../stripe-release.md). From level 5 on, a removal also holds the parity for the backup.

**Rejected.** Trusting the list after the first backup: a disk that was absent can return at any time.

**Test.** `StripeReleaseTest.RestoreKeepsTheStripeOfALostChunkUntilMovedMembersAreFound` and `OutageKeepsTheStripeOfALostChunkOfTheBackup` failed before the fix.

**Cost.** The other members of a stripe with three lost ones regain parity only once the lost files are removed.
