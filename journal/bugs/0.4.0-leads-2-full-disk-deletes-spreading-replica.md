# A nearly full disk deleted the replica that kept a cold stripe spread

**Found by** a model that followed the leads of the design review.

**How it showed.** After a zone was evacuated into the others, its trimmed replicas were deleted although their stripes were crowded, and the outage of another zone made the files unreadable.

**Cause.** The deletion check waived the spread for every nearly full disk without a logged drain.

**Fix.** Such a disk keeps a trimmed replica that has a position in the stripe while the listed one has none.

**Rejected.** No waiver at all: a full disk could then never make room for the moves that spread a stripe.

**Test.** `StripeReleaseTest.FullDiskKeepsATrimmedReplicaThatImprovesTheSpread` failed before the fix.

**Cost.** That replica keeps its space until the stripe is spread.
