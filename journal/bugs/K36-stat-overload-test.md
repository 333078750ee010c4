# The `stat` overload test was eased (open)

**Found.** A [review](../reviews.md) noted that the test requires 90% of the reference's goodput over three floods and 80% in each, where it
had required 90% in its only flood.

**Cause.** One flood gives the masters under a second of CPU time. In the [control](../master-credits.md#why-stat-failed), two clusters with
the same load missed the old limit in 2 of 12 runs, so that limit fails a product without any loss.

**Not fixed.** A replacement that is as strict for one flood needs a longer flood, and a series on idle cores to show that it is stable. No
idle machine was available. One run of the present test, at a load average of 33 to 97, gave 96% in `overload` and 105% in `contention`.
