# The cache was paced at the equal share of the uplink

**Found** by a model that ran 12,000 servers. Reads of popular files had a p99 of 14 s, and 4.4 s without the cache.

**Cause.** The cache took the uplink divided by the rack's servers as its link, even in an idle rack. Replicas redirected too early, and cache servers were then slower than they.
Consecutive segments also went to servers of one rack.

**Fix.** It uses the host's link, and [the measured estimate](../bandwidth-estimate.md) on a full uplink. Segments alternate between racks.
See [the measurements](../popular-files.md#oversubscribed-uplinks).

**Test.** `CrowdGetsMoreThanTheUplinksOfTheReplicas`.
The original script ran at load averages of 140 to 400. It passed twice in four runs, with a p99 of 0.4, 2.3, 3.4 and 3.6 s against its limit of 2.5, and 0 to 2% refused instead of 21 to 25.
Its control, beside the second of those, failed with 2.9 s. Simulated with its parameters, the p99 is 0.3 s with and without the cache.

**On idle cores**, at c7796f8a, the original script passed with no refusal and a p99 of 0.37 s. Its copy also passed in one run of CI.
