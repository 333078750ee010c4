# Two latency tests passed only for their own schedule

**Found by** a review of the tests of 0.4.0. Both failed during this round's fixes, which changed the simulated schedules.

**Cause.** The system misses both targets, and each test ran one schedule that happened to meet its target. Release 0.4.0 and the fixed code were measured with the same seeds, **in simulation**:

| Measurement | Target | Revision | Schedules | Mean | Range | Over the target |
|---|---|---|---|---|---|---|
| p99 of admitted requests, at 1.25 times the capacity of a link | 2 s | 918f0438 | 12 | 2.17 s | 1.98 to 2.55 s | 11 |
| | | e02c802e | 12 | 2.17 s | 1.82 to 2.64 s | 10 |
| Longest pause of a reader on full links when a rack falls silent | 5 s | 918f0438 | 30 | 3.9 s | 2.8 to 5.3 s | 2 |
| | | e02c802e | 30 | 4.0 s | 3.0 to 5.9 s | 2 |

Those samples show no regression. The earlier count of five in twelve seeds is from an older revision.

**Change.** The latencies are **not fixed**. The two targets move, unchanged, to strict expected failures, which include the tests' own schedules and fail at the first of 24 or 100 that misses:
`admitted_requests_on_an_overloaded_link_take_under_two_seconds` and `reads_on_full_links_leave_a_silent_rack_within_five_seconds`. Choosing other seeds would have hidden the misses again.

`ExcessIsRefusedIfOneLinkLimitsManyDisks` and `ReadsOnFullLinksLeaveASilentRack` keep their seeds, loads and all other assertions, and the former keeps 2 s at the factors 2 and 5.
An expected failure cannot detect a regression, so both also fail just above the worst measured value, at 2.7 s and 6 s.

**Cost.** No ordinary test detects a p99 between 2 and 2.7 s at the factor 1.25, or a pause between 5 and 6 s. A change of the schedules can still exceed those bounds.
