# The cache was paced at the equal share of the uplink

**Found** by a model that ran 12,000 servers. Reads of popular files had a p99 of 14 s, and 4.4 s without the cache.

**Cause.** The cache took the uplink divided by the rack's servers as its link, even in an idle rack. Replicas redirected too early, and cache servers were then slower than they.
Consecutive segments also went to servers of one rack.

**Fix.** It uses the host's link, and [the measured estimate](../bandwidth-estimate.md) on a full uplink. Segments alternate between racks.
See [the measurements](../popular-files.md#oversubscribed-uplinks).

**Test.** `CrowdGetsMoreThanTheUplinksOfTheReplicas`.
