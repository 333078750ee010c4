# Repair on links that clients saturate

## Problem

The first testbed run under twice the link roofline broke both halves of the repair promise. With 50 Mbit/s hosts,
100 Mbit/s uplinks and one FIFO queue for each link, about 107 MB took 10.0 to 11.0 s against a bound of 8.2 to 8.5 s,
and one-second peaks were 24.9 to 25.9%. Without load it took 7.6 s (bound 8.0 s) and peaked at 24.4%. A repair
connection gets one TCP flow's share, and wire bytes were 1.10 times the payload instead of 1.06: about 4% retransmissions.

All runs are on real processes, on a 32-core machine that other work kept at a load average of 45 to 125.

## Telling repair from other traffic

A DSCP mark or a separate port would trust the product to label all of its repair traffic. The direction of bulk data on
a connection between chunkservers needs no cooperation, so the meter uses that.

## Options

| Option, cumulative from the third row | Queue | Time (s) | Bound (s) | Peak (%) |
|---|---|---|---|---|
| One connection for each source | FIFO | 11.0, 10.0, 11.0 | 8.2, 8.2, 8.5 | 24.9, 25.5, 25.9 |
| One connection for each concurrent fetch, up to 16 | FIFO | 9.3, 8.5 | 8.2, 8.3 | 26.1, 29.5 |
| Fetches marked AF11 | AF11 weight 25% | 7.9 | 8.05 | 24.5 |
| All server-only methods marked | AF11 weight 25% | 8.6 | 8.1 | 24.9 |
| The same | AF11 weight 50% | 8.4, 7.8, 7.6 | 8.25, 8.2, 8.3 | 25.2, 26.1, 25.3 |
| Handshakes marked, and the reply held (chosen) | AF11 weight 50% | 7.4, 7.6, 7.5, 7.8 | 8.1, 8.3, 7.9, 8.4 | 24.8, 24.8, 24.6, 24.5 |
| The same | FIFO | 9.0, 8.8 | 8.3, 8.3 | 25.9, 25.9 |

- **More connections** take back some of the share, but each starts with a burst into a full queue, and the cap matters
  more than the time. At four times the link rates they changed nothing (7.6 s against 7.2 s; one connection 7.9 s
  against 7.5 s; both 24.7% or less). The code was discarded.
- **A weight of 25%** was my first guess for the AF11 queue. Repair alone fills 96% of that, so the two log commands of
  each task queue behind it. The weight must be well above the cap; the product enforces the cap.
- **The faster queue exposed a bug.** Each task has its own window. The first task's fetches waited for a handshake in the
  clients' queue and then arrived together, and the next task started at once, so a window across both exceeded the cap.
  The reply now waits until the completed fetches have averaged out. This and the marked handshakes were measured together.
- **Throttling clients at the chunkservers while repair is behind** would work without help from the network. Not built:
  the congested link is the rack's, so servers that are not repair sources would take the freed bandwidth unless the
  masters coordinated them, and the first second would still see loss.

## Result

A [later design](repair-on-fifo-links.md#second-attempt-prevent-the-loss) removed the need for the queue.

The cap and the bound hold under any client load only if the network gives AF11 a queue. On saturated FIFO links at these
rates, the peak is up to 25.9% and the time is 6 to 42% over the bound.

A last run at four times the rates, with FIFO queues 97% busy and 1 MiB chunks, took 11.1 s against 7.25 s (peak 20%).
The earlier runs at those rates had uplinks only 85% busy and did not hold the reply; I did not separate the two causes.
A task lasts 0.2 s there, so the log commit and the round trips between two tasks probably take much of the time.
Committing the next task while the previous one runs is the untried remedy.
