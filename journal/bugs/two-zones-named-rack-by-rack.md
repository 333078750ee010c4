# Naming two zones rack by rack left cold stripes that fit nowhere

**Found by** a model that tested zones.

**How it showed.** After the eighth of ten restarts, `wait-healthy` waited for ever for crowded cold stripes.

**Cause.** A rack without a name counts as a zone. The first named rack therefore had all cold data encoded again with four members in a zone, which the final two zones cannot hold.

**Fix.** While some racks have no zone, the code has a limit for zones only once three are named. The result equals that of naming both zones at once.

**Rejected.** Ignoring a limit that does not fit: the reports, the moves and the log's check of a reduction would all need that exception.

**Test.** `StripeReleaseTest.NamingOfTwoZonesRackByRackLeavesTheClusterHealthy` failed before the fix.

**Cost.** None. Stripes that 0.4.0 has left in that state need the standard class, as the manual says for two zones.
