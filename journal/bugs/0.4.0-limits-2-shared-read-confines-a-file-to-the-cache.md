# One shared read confined a large file to the cache servers

**Found** by a model that tested limits. After eight clients had read the header of a file of 2 GiB together, their random reads were ten times slower for good.

**Cause.** One redirect sent all of a client's reads of the file to the cache servers, and any hit renewed that. Its own misses filled the caches, so some hits always came.

**Fix.** A redirect applies to one read. A client skips the replicas only while four of five reads hit, and only for a stream or a chunk that was redirected.
See [the measurements](../popular-files.md#oversubscribed-uplinks).

**Test.** `SharedHeaderDoesNotMoveRandomReadsToTheCacheServers`.
The original script passed **once in five runs**, at load averages of 140 to 400, and needs a run on idle cores. That run had a p99 of 0.43 s, and a simultaneous one without the cache 0.41.
In two of the failures, reads were already slow before the header, and a simultaneous control failed too. The other two had a p99 of 2.1 and 2.6 s and no control.
One of those had only 25 MB of cache hits, so the file was not confined, but their cause is not established. Simulated with the script's parameters, the p99 is 185 ms, and 242 without the cache.

**On idle cores**, at c7796f8a, the original script passed with no refusal and a p99 of 0.16 s. Its copy also passed in one run of CI.
