# Small uploads starved repair

**Found by** a model that tested repair and overload (`uploads_starve_repair.py`).

**How it showed.** Beside 80 loops of `put` on FIFO links, a repair took 36 to 51 s against a bound of 26 s. The
[credits for small uploads](repair-1-concurrent-small-uploads.md) had reduced that to about 30 s, but not for uploads under 1 MiB.

**Cause.** Uploads overflowed the queue in front of a destination, which sees no loss itself, and so did not limit them. Where the limit was active, it
leaked: it was set once for a read of a whole frame, and `ss` showed windows of over 1 MB on such connections. A source ignored light loss
unless its uplink was oversubscribed, although 1% is enough to keep one connection below the rate of a copy.

**Fix.** A destination shares the receive windows of its uploads once [its sources report](K17-retransmissions-exceed-link-cap.md) retransmissions twice within a
second, and renews the limit for each window that it reads. Any loss on a repair's connection activates the source's limit.

| Uploads | Mean duration of a copy over its nominal one: without the two triggers; with them | Repair time minus the bound, s |
|---|---|---|
| None | 1.02 | -0.8 |
| 4 MiB | 1.18; 1.13, 1.13 | 0.6; 1.1, 0.3 |
| 512 KiB | 1.44; 1.23, 1.17 | 4.1; 2.4, 0.7 |
| 4 MiB, oversubscribed uplinks | 1.16; 1.09, 1.16 | 2.0; -1.3, 2.5 |

The nodes ran at niceness -15, with 0 to 14% idle CPU. At the default priority the same build varied between 1.1 and 2.9, which misled me at first.

**Failed attempts.** Four or eight connections for each copy, to get several flows' shares, showed no gain, but were measured only at the default priority.
Limiting all clients during every repair gave 1.06 for 4 MiB. I rejected it, because that limit [raised the p99](../oversubscribed-uplinks.md) of the main job by 70%.

**Concurrent copies.** Since a short repair is [planned as a whole](K16-repair-exceeds-bound.md), its copies are slower, and in a trace they took 1.07 to 1.14 times their nominal duration beside the uploads.
On eight cores of their own, at 20 to 76% idle, the script's ten survivors then needed:

| Lost chunks | Before, s | Planned, s | Bound for an even spread, s |
|---|---|---|---|
| 28 to 30 | 26.3, 25.8 | 22.4, 22.5, 22.6 | 25.1 to 25.9 |
| 31 | 27.0 | 26.6, 27.0 | 26.4 |

With 31 chunks, some link must carry four, where the script's bound counts 3.1. A first version of the plan, with one pass over the destinations, also took 27 s for 28 and 30 chunks.
On shared cores at 7 to 20% idle, four runs took 23.2 to 31.3 s, and three of them missed the bound, by up to 17%.

**Remains.** The limits start only after loss, and a window that is already open cannot be withdrawn. A copy has one source and one destination, so a short repair
can still miss the bound for an even spread. The script allowed one more copy than the bound, and passed in all six runs. The project's version now allows none.

**Tests.** `ClientTrafficLimiterTest`: `RenewsTheLimitOfTheReceiveWindowDuringALongRead`, `RepeatedIncomingLossLimitsOnlyTheReceiveWindows` and
`LightLossOfAnAssuredStreamActivatesItBehindAnyUplink`. The simulated network has no queues that drop packets.

**Cost.** For 30 s after such loss, the uploads to a destination have about 10 ms of its link in flight, which slows distant clients. The main job was not measured again.

**Last series.** All 20 scripts of repair and scrubbing passed three times (96d7903 once, a8839de twice) on ten reserved cores of a busy machine. This one took 22.7, 27.1 and
22.9 s against bounds of 25.1, 26.4 and 25.5 s, at 57, 59 and 78% idle CPU. The second run passed only by the script's tolerance, so the known issue remains.
