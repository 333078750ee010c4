# Repair made no progress with 14% packet loss (partly open)

**Found by** a model that tested repair, as a lead.

**How it showed.** With 14% of the packets that enter each rack dropped, none of 24 lost chunks of 4 MiB was repaired in 150 s.

**Cause.** TCP then delivers a small part of a copy's rate, and pauses for seconds. Copies at the full rate failed when a fetch or the task timed out, and a failure discards the whole copy.

**Result.** I made no change for this case alone. With [concurrent copies](K16-repair-exceeds-bound.md), the [bound on outstanding fetches](K17-retransmissions-exceed-link-cap.md) and the
[hedged SYN](lost-syn-delays-repair.md), 21 of 27 chunks were repaired in 150 s, and in another run all 22 in 270 s. I did not measure which of the three helped. The last chunks wait for the
doubled timeouts of later attempts, so the time is far above the bound. Larger chunks were not tried.

**Test.** The expected failure `test_repair_ends_over_connections_that_keep_pausing`. The simulation has no TCP, so it has long pauses instead of loss.

**Failed attempt.** From the third attempt on, I let a source that had replied stay silent for six timeouts. That helped in a simulation with pauses of 24 s, but left 8 of 25 chunks after 150 s on real links, so I dropped it.
