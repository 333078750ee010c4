# One shared read confined a large file to the cache servers

**Found** by a model that tested limits. After eight clients had read the header of a file of 2 GiB together, their random reads were ten times slower for good.

**Cause.** One redirect sent all of a client's reads of the file to the cache servers, and any hit renewed that. Its own misses filled the caches, so some hits always came.

**Fix.** A redirect applies to one read. A client skips the replicas only while four of five reads hit, and only for a stream or a chunk that was redirected.
See [the measurements](../popular-files.md#oversubscribed-uplinks).

**Test.** `SharedHeaderDoesNotMoveRandomReadsToTheCacheServers`.
The original script has **not passed**: it ran only at load averages of 140 to 400, at which its reads were slow before the header, and its control failed too (p99 of 12.6 s against 20.6).
Simulated with its parameters, the p99 is 185 ms, and 242 without the cache.
