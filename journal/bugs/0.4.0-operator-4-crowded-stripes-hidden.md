# A failover or a silent server hid crowded cold stripes

**Found** by models that followed the operator's manual and the leads of a design review (operator-4, leads-6). `wait-healthy` exited with 0.

**Cause.** The count was set at the end of a survey of the namespace, and was zero until then. The survey skipped a stripe with an absent member.

**Fix.** The [safety census](../safety-census.md) counts them, and a suspect member keeps its position. Until it has, the count is that of all cold stripes. The original script still failed, because it asks before the moved rack has registered; the spread over zones is now also false while a member is absent, whose zone is unknown. An upper bound, unlike `null`, also stops the `wait-healthy` of 0.4.0, and breaks no script.

**Test.** `NewLeaderNeverOmitsCrowdedStripes`, `UnexaminedColdStripesAssureNothing` and `RequiresColdStripesThatAreKnownToSurviveARack`.
