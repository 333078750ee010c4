# Simultaneous trims counted on the surplus replicas of each other

**Found by** the simulator's check of the margins (`cold` 3099).

**How it showed.** After the return of a rack, a cold file survived five servers instead of six.

**Cause.** A trim chose its replicas before their verification. Two members each gave up a position, and counted on the same server.

**Fix.** Just before its proposal, a trim of a member is compared with a new choice, and planned again if that is better. From then on, only its kept replicas count for the other members.

**Test.** `SpreadRetentionTest.SimultaneousMovesDoNotCountOnTheSurplusReplicasOfEachOther`.

**Cost.** A trim that is planned again repeats its verification.
