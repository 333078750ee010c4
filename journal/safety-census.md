# One computation of what the data survives

**Problem.** Five places judged safety, each in its own way: the repair counts (three copies), the spread of standard stripes, the margins of degraded stripes,
the survey of storage classes, and the command line. Testers showed eight false reports, all at the seams between them.

**Decision.** `CountToleratedStripeFailures` is the rule, and `SafetyCensus` applies it to every page of the chunk table and every stripe, for servers, racks and zones.
`GetFailureTolerance` hands the result to `status`, `wait-healthy`, the metrics and the dashboard. A member is absent if it has no good replica on a healthy disk, as in `StripeOutages`.

The exact answer for members with several replicas is a covering problem. The rule takes the better of two lower bounds: each member spreads a weight of one over its domains,
and a failure of as many domains as the smallest set destroys only equal sets. That is exact for single copies, and gives the promised 3 and 8 for standard stripes. A test compares it with an exhaustive search.

**Options that were considered, not built.**
- Take the minimum of the existing figures. That leaves the zones unmeasured, and the crowded stripes a whole namespace scan late.
- Rate a stripe whenever repair assesses a member. A rack or zone would rate each stripe once for each member, in the loop that finds urgent repairs.
- While a fault is being examined, subtract its domain from the last result. That counts a half-examined rack twice. "Not checked" is simpler and true.
  Without cold stripes, the bounds of the repair counts still apply at once, so the first line of `status` is as prompt as before.

**The cap.** The numbers end at two, because the next write survives no more.

**Cost.** The leader reads the chunk table once more after an election, and the chunks of a disk once more after its state changes. It keeps one entry for each stripe and for 256 chunks. Not measured at full size.
