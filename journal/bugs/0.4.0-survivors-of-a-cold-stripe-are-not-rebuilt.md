# The standard stripe of the survivors of an undecodable cold stripe was never decoded

**Found by** a model that tested the fixes of the stripes.

**How it showed.** Seven disks lost one cold file. The other members got three copies and a standard stripe, but three more disks still destroyed one of them.

**Cause.** The cold stripe stays while the lost file exists, and the rebuilder used only that stripe.

**Fix.** A rebuild uses whichever stripe of the chunk can decode it, and so does a degraded read. The first fix covered only the rebuild. Its script then passed whenever the rebuild preceded the read.

**Options.** Counting the member in both stripes would also correct `status`, but changes every count of absent members. [A later fix](survivor-of-a-cold-stripe-counts-as-unavailable.md) corrects only the counts.

**Test.** `AbsentMemberTest.SurvivorOfAnUndecodableColdStripeIsRebuiltFromItsStandardStripe` and `SurvivorOfAnUndecodableColdStripeIsReadFromItsStandardStripe`.

**Cost.** None known.
