# The cache stayed on slow servers

**Found by** a model that recorded histories under faults. Six readers of a file with one slow replica needed up to 104 s. A slow cache server was known to delay its readers by 5.5 s.

**Cause.** A fill was extended to the reader's deadline while any bytes arrived. The reader left a cache server only at a timeout of 5 s, which it took for an overload.

**Fix.** Both use the [source monitor](../slow-sources.md).

**Test.** `SlowSourceTest.CacheServersLeaveAReplica` and `CrowdLeavesACacheServer`. In the original script, the slowest read took 3.2 s.

**Remains.** With 20 **simulated** seeds, readers waited 2.2 to 3.6 s for a slow cache server. One exceeds the 3.5 s of `readers_do_not_wait_for_a_slow_cache_server`, which stays an expected failure.

With 100 later seeds they waited 1.8 to 4.3 s, and 15 exceeded it, so the test now tries up to 100.
