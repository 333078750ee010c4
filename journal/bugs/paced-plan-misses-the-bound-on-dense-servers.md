# A paced plan missed the repair bound on dense servers

**Found by** [the benchmark](../cost-of-0.5.0.md#dense-servers): b3460aaf repaired a rack in 86, 87 and 82 s against bounds of 85, 85 and 83 s. 0.4.0 took 80, 77 and 75 s.

**Cause.** A regression of [the pacing of plans](planned-repair-takes-the-disk-time-of-clients.md), which uses all but about 4 s of the bound. A copy never exceeds its rate, so it never recovers from a stall, and it got
more rate only after its nominal end. The three plans were late by 4.4, 6.4 and 2.0 s, and the machine's CPUs had waited 18, 50 and 5 s for their host. That stalls were the cause is inferred from this order.

| Option | Result |
|---|---|
| A shorter plan | Not built again. With a quarter of a copy time instead of 0.7, three of six runs of the main job had a p99 above 1 s |
| Use the whole cap in the last tenth | Not built. By arithmetic it gains 1.2 s |
| Check the progress, and give a late copy the rate that it needs | Chosen. A copy that is on time takes nothing from the clients |

**Fix.** The leader asks each copy of a plan for its remaining bytes, up to seven times and at most every 3 s, if some of the cap is free. A late one gets up to half of its rate more. A chunkserver of 0.4.0 reports no bytes, and keeps its rate.

**Test.** `ShortRepairTest.CopiesRecoverTheTimeThatTheirServersHaveLost` pauses all servers for a tenth of the time. It fails for 12 of 12 schedules without the fix, and passes for 24 of 24 with it.
With pauses of an eighth, 2 of 18 still missed the bound; I assume that their busiest disk had no cap left.

**Cost.** Up to seven small requests for each copy of a plan.

**Still open.** [Three of six later runs](../cost-of-0.5.0.md#after-the-fix) missed the bound, two of them by far. The cause is unknown.
