# `status` overstated the failures that data survives

**Found** by models that tried the dashboard and piloted an archive (dashboard-1, user-3, followup-1). It said "7 more members" beside a standard chunk with two copies, and "any 8 servers" for cold data that survives six.

**Cause.** The first line returned the cold margin before it looked at standard chunks. The number of servers came from the spread of complete standard stripes alone.

**Fix.** Both come from the [safety census](../safety-census.md), which also rates degraded stripes and cold ones that still have their copies. The margin is a detail under `Cold`.

**Test.** `ReportedToleranceTest`, `test_reported_tolerance.py` and `FirstLineStatesTheWeakestDataOfBothClasses`.
