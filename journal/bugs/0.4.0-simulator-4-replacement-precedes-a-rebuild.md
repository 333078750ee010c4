# A replacement preceded the rebuild of a member that the backup needs

**Found by** the simulator's check of the margins (`parity` 3078).

**How it showed.** A vacant member lost all its replicas, and its stripe was replaced 200 ms after the masters had noticed. The member was held for the backup, and nothing could rebuild it.

**Cause.** The rule for leaving a stripe ignores vacant members.

**Fix.** A standard stripe whose members are to be held stays until its absent members are rebuilt.

**Test.** `StripeReleaseTest.ReplacementWaitsForTheRebuildOfAVacantMemberOfTheBackup`.

**Limit.** A loss that the masters do not know yet cannot delay the replacement. The simulator's checker was first exempted from that case. A reviewing model showed that the exemption also accepted
the original failure, so it was removed. Such a member is now [rebuilt from the replaced stripe](replaced-stripe-rebuilds-no-member.md).
