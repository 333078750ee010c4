# Link checks exceed the cap during a repair with packet loss (partly open)

**Found by** the reproduction of [K17](K17-retransmissions-exceed-link-cap.md), a fixed bug of 0.2.0, whose section had not been run since the [link checks](../link-checks.md) were added. It is a regression.

**How it showed.** With 5% packet loss on uplinks of 100 Mbit/s, the traffic between chunkservers reached 27 to 88% of a link in one second, in six runs. 0.4.0 had 23% in two, on a machine without idle CPU.

**Cause.** Inferred from the timing and from the effect of the fix: loss makes all copies late, so the leader has all servers measured, and a lossy link takes many payloads to reach the target rate. No cap covers them.

**Fix.** The leader asks for a check only once a copy has taken four times its nominal duration. With idle CPU, seven of seven runs then kept the cap; the six printed peaks were 23.1 to 24.2%.
Without idle CPU, three runs had 31, 35 and 39%, probably from the destinations' reports of late fetches.

| Not built | Reason |
|---|---|
| No checks during a repair | A slow or blocked destination would again stall its copies for minutes, which is the worse bug |
| Reserve their rate in the budget | A repair leaves none free |
| One check at a time, or smaller payloads | By arithmetic each adds 5 to 10% to the 23% of the repair |

**Cost.** If a slow destination sends no report itself, it is found three nominal durations later.

**Test.** The expected failure `repair_exceeds_link_cap`, which now fails only on a busy machine.
