# The spread over zones and the capacity ignored where data can be

**Found** by a model that tried the leads of a design review (leads-5, leads-8). A full cluster was "spread" with whole chunks in one zone, and 123 of 213 promised MiB fit.

**Cause.** The report was true once no move was possible. The capacity knew only racks.

**Fix.** Spread data must also survive a zone according to the [safety census](../safety-census.md). The capacity follows the placement: one copy in each zone until two zones are left, and then both of those. The bound "two copies at most in a zone" would still overstate it, because the small zones fill first.

**Test.** `FullClusterIsNotSpreadOverLaterZones` and `CountsOnlyTheSpaceThatASecondZoneMatches`.
