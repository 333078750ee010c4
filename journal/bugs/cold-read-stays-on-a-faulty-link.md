# A cold read never left a faulty link

**Found by** a model that recorded histories under faults. With one server at 400 kbit/s, or dropping large packets, a read of 96 MiB had delivered a fifth after 90 s.

**Cause.** The client requested decoders only after failures, and a decoder tried the same replica first.

**Fix.** A read [leaves its only good replica](../slow-sources.md) for the decoders, and names it in the request. A busy replica is not left, because decoding would multiply the load.

**Test.** `SlowSourceTest.ColdReadLeavesItsOnlyCopy` and `CrowdLeavesTheOnlyCopyOfAColdChunk`; `BusySourceTest` for the opposite. The original script needed 2.0 and 2.7 s.
