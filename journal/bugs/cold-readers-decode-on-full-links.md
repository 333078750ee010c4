# Readers of a full link decoded cold data

**Found by** a model that tested the [source monitor](../slow-sources.md), as a regression from it. With links of 50 Mbit/s and the default `network.host_bandwidth` of 1 Gbit/s, eight readers of one cold file decoded 24% of it.

**Cause.** A link that sends less than an eighth of its configured rate is never busy. Each reader compared its eighth of that link with a whole idle one, and found the source slow.

**Fix.** The reply to a probe states what the server sends to all peers while bytes wait. A read whose alternative is a decoder compares that rate instead, up to 16 times its own.

| Real processes, 48 MiB, one run each on a loaded machine | Decoded | Time, s |
|---|---|---|
| 0.4.0 | 0 | 37.8 |
| Before | 13.5% | 43.1 |
| After, without the bound of 16 times | 4.2% | 37.7 |

In simulation, all that is still decoded is the trials, which show once a minute whether a decoder is faster.

**Cost.** One field, which 0.4.0 ignores. A slow path from a server that has other readers must be up to 64 times slower than the other sources, instead of four times, before a cold read leaves it.

**Test.** `BusySourceTest.ReadersOfLinksFarBelowTheConfiguredBandwidthDecodeLittle`, which decodes 4% instead of 8%.
