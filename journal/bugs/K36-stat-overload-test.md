# The `stat` overload test was eased (open)

**Found.** A [review](../reviews.md) noted that the test requires 90% of the reference's goodput over three floods and 80% in each, where it
had required 90% in its only flood.

**Cause.** One flood gives the masters under a second of CPU time. In the [control](../master-credits.md#why-stat-failed), two clusters with
the same load missed the old limit in 2 of 12 runs, so that limit fails a product without any loss.

**Not fixed.** A replacement that is as strict for one flood needs a longer flood, and a series on idle cores to show that it is stable. No
idle machine was available. One run of the present test, at a load average of 33 to 97, gave 96% in `overload` and 105% in `contention`.

**Tried.** Three times the CPU quota, with the original limits and one flood of the original length. Nine floods of each kind ran at a load average of 68 to 130:

| Quota | Goodput in `overload` | Slowest p99 of refusals, against a limit of 50 ms |
|---|---|---|
| 0.1 cores, as now | 91.4 to 99.6% | 1 to 4 ms |
| 0.3 cores | 102.2 to 105.7% | 49 to 691 ms |

The larger quota removes the spread, but the generator must then offer two million operations a second, and its refusals were late in eight of the nine. It was not adopted.
The original limit on one flood runs as `one_flood_of_stat_keeps_its_goodput`, an expected failure that is not strict.

The [product's part of the loss](ci-query-cost-under-overload.md) was fixed later. Ten single floods then had 93 to 111%, which is still too wide a spread for the original limit.
