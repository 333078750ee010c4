# Repair exceeded 25% of a link with packet loss

**Found by** the run on [100 machines](../hundred-machines.md), with up to 26.0%, and by a model that tested repair (`repair_exceeds_link_cap.py`).

**How it showed.** With 5% loss on oversubscribed uplinks, 18 links were above the cap, with up to 25.75%.

**Cause.** Retransmissions were charged only to the source's host, so no reservation on an uplink saw them. They are also known only afterwards:
a stalled connection could hold a whole second of requests, which then crossed the links at once, with their retransmissions on top.

**Fix.** Each reply to a fetch reports the retransmissions of its connection. The destination charges them, twice, to the rate of the copy,
which is what the leader has reserved on every link of the path. A copy has at most half a second of its rate outstanding.

| Charge for a retransmitted byte | Outstanding | Peak in each run, % | Idle CPU, % |
|---|---|---|---|
| None | 1 s | **25.75** | 64 |
| 2 | 1 s | **25.78**, **25.20** | 62, 6 |
| 4 | 1 s | **25.08**, **25.45** | 64, 6 |
| 6 | 1 s | 22.80, **25.55**, 21.19, 24.84 | 6 to 50 |
| 2 | 1/4 s | 23.58, 23.67, 23.98 | 18 to 50 |
| 3 | 1/4 s | 22.61, 22.62, 22.77 | 19 to 50 |
| 4 | 1/3 s | 22.28, 22.31, 22.61 | 18 to 50 |
| 1 | 1/4 s | 24.31, 24.41, 24.58 | 2 to 16 |
| 2 | 1/3 s | 23.56, 23.57, 23.75 | 2 to 16 |
| 2 (chosen) | 1/2 s | 23.40 to 24.15 in six runs | 5 to 14 |

I expected the charge alone to suffice. It did not at any factor. My first choice, 4 and 1/3 s, took most of the margin of the testbed's saturated FIFO case,
and one run missed its bound by 0.01 s. The margins to that bound, at 0 to 19% idle CPU:

| Charge, outstanding | Margin in each run, s |
|---|---|
| Before | 0.42, 0.83, 0.51, 0.69 |
| 4, 1/3 s | 0.24, **-0.01**, 0.36, 0.16, 0.42, 0.28 |
| 2, 1/4 s | **-0.03**, 0.36, 0.16 |
| 2, 1/3 s | 0.63, 0.26, 0.50, 0.20, 0.24, 0.29, 0.21 |
| 2, 1/2 s (chosen) | 0.53, 0.62, 0.36, 0.40 |

**Withdrawn for a time.** On idle cores the chosen values still missed the time bound of the saturated FIFO case in one of six runs (margins of -0.11 to
0.68 s), and in 4 of 16 runs beside other work. A retransmission was then charged once, and a copy could have a second outstanding, as before. That had
margins of 0.15 to 0.64 s in six runs on idle cores, and 0.33 to 0.83 s in five beside two other runs. The code before this attempt missed in three of six
runs beside others, so the case is marginal in any version. By the first table, the cap was again exceeded with 5% loss; the script was not run with these
values before this was written. With a whole second outstanding, or 3/4 s, `PacingTest.DividedTransfersUseMostOfTheDiskCap` then failed: a copy at
9 MB/s from a slower disk reached 76% of that disk's cap instead of 80%. The cause was not found.

**Restored.** Traces showed that those misses had other causes: [a sixth round of copies](K16-repair-exceeds-bound.md) and [a lost SYN](lost-syn-delays-repair.md). With both removed, the chosen values are back,
and the FIFO case met its bound in 25 of 25 runs. The script's peaks were 23.06, 22.95 and 22.83%, at 0 to 9% idle CPU, and 24.02% with 200 files, which is too long a repair for concurrent copies.

**Test.** `RackRepairTest.StaysInsideTheCapOfUplinksDespiteRetransmissions`. The simulation has no stalls from loss, so only the script covers the
bound on outstanding bytes.

**Cost.** With 5% loss the script's repair took 16 to 22 s, and 18 s before. Without loss, and with my first choice, `repair_benchmark` was unchanged for `testbed` and `slow-syncs`.

**Not covered.** The run on 100 separate machines was not repeated. A source of an earlier release reports no retransmissions.
