# A readable survivor of an undecodable cold stripe counted as unavailable

**Found by** the model that made [such a chunk readable](0.4.0-survivors-of-a-cold-stripe-are-not-rebuilt.md).

**How it showed.** The survivor had a standard stripe, and lost its three replicas. `status` counted it as unavailable until its rebuild, and all survivors as without parity.

**Cause.** An absent member is listed under one stripe, the cold one.

**Fix.** A status request also examines the standard stripe of each absent member that has both. A chunk lacks parity only if neither stripe can decode.

**Rejected.** Moving the member to the list of its standard stripe: the cold stripe can then appear decodable, which would move it back.

**Test.** `AbsentMemberTest.SurvivorOfAnUndecodableColdStripeCountsAsRecoverable` failed before the fix.

**Cost.** One pass over a standard stripe for each such chunk, in each status request.
