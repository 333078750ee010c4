# A conversion to the cold class stopped for ever in a half-full cluster

**Found by** a model that tested the core.

**How it showed.** Files from interleaved appends filled 55% of the disks. At most a tenth became cold, and the cluster used more space than before.

**Cause.** No new cold stripe started until earlier ones were reduced. Their members could not be reduced before they had left their standard stripes, which waited for cold stripes for all their other members.

**Fix.** While new cold stripes lack space, a standard stripe is replaced as soon as it has a cold member.

The same function let one replacement use all the space only if no job was running, but counted the task of the surveys as a job. A nearly full cluster therefore never replaced a sparse cold stripe.

**Tests.** `StripeReleaseTest.ConversionThatLacksSpaceForAllItsParityProceedsInRounds` and `NearlyFullClusterReplacesASparseColdStripe` failed before the fix.

**Cost.** Such a conversion encodes a standard stripe again in each round, and each round waits for a backup of the masters.
