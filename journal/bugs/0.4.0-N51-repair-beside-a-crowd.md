# A short repair beside many readers of one file (narrowed)

**Found** in the simulated measurements of the cache: a repair with a bound of about 7 s ended up to a second late.

**Cause.** Replicas sent popular blocks unpaced, up to a quarter of their link. With the shares of fetches, cached reads and the repair, that exceeded the link.

**Fix.** During a repair, a replica redirects every read of a popular block.

| **Simulated** end after the bound | Seeds | Seconds |
|---|---|---|
| One reader | 8 | -0.48 to -0.21 |
| 64 readers, with the new cache but without this rule | 8 | 0.21 to 1.93 |
| With it | 18 | -0.18 to 0.21 |
| With it, and the first readers of a crowd on the cache servers | 9 | -0.20 to 0.12 |
| 200 readers, with a first version of it | 6 | -0.09 to 0.02 |

**Still open.** Some schedules miss the bound by a tenth of a second or two, so the expected failure stays. The first two readers of each block are still served unpaced.

**Test.** `CrowdDelaysARackRepairByLessThanASecond`, which allows 0.5 s. Without the rule it failed for seven of the eight seeds.
