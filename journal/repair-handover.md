# Repair without idle time

## Problem

On saturated links, repair missed its bound plus the 3 s for a failover in 2 of 36 runs with a leader change. Three causes added up:

1. A task's links were idle during its log command and its last sync. Headroom compensated for that only in tasks of at most 2 s,
   and never on a busy uplink.
2. A new leader discarded every inherited task, even a finished one, and copied its chunks again.
3. The testbed met its bound through tail rules that a cluster with more than two chunks per copyset never used.

## Options

| Option | Verdict |
|---|---|
| A logged queue and a rate for each destination | Not built. Only the leader enforces an uplink's cap, and consecutive tasks of one destination cross different uplinks |
| Start times fixed in advance | Not built. A late task would overlap its successor on an uplink |
| Fetch before the task is logged | Not built. A new leader could not charge the transfer |
| Plan the successor from the nominal end | Not built. A long task that is 5% slow would block or cancel every successor |
| **The destination reports that 150 ms remain** | Chosen. The successor is logged meanwhile and starts at a second report, before the predecessor's sync |

The job therefore outlives its request, which also lets a new leader resume it. That request has no chunks, so a server of 0.1.0
only accepts its stamp. A job pauses at a newer ballot instead of continuing, because a leader of 0.1.0 assumes that it has
stopped. One round trip between leader and destination remains idle for each task.

## Simulated cluster

`repair_benchmark SCENARIO SEED_COUNT` runs the production servers without client load. The figures are the margin to the bound in
seconds, as median / worst seed, with no allowance for the failover.

| Scenario | Seeds | Before | After | Before, leader killed | After, leader killed |
|---|---|---|---|---|---|
| `testbed` | 30 | 0.58 / -1.55 | 0.63 / 0.22 | -1.74 / -3.88 | 0.25 / -0.52 |
| `slow-syncs` (30 ms) | 10 | -0.10 / -0.34 | 0.52 / 0.31 | -1.49 / -2.58 | -0.16 / -0.43 |
| `reference-uplinks` | 10 | 7.7 / -1.1 | 17.5 / 7.6 | -3.0 / -18.3 | 14.4 / 3.6 |
| `reference-disks` | 10 | -5.1 / -9.7 | 2.4 / **-1.7** | -12.3 / -54.2 | 3.6 / -2.8 |

**The margins of `reference-uplinks` above are too high**, and probably all those of `reference-disks`: the bound counted short
chunks as full ones. [background-transfers.md](background-transfers.md#the-miss-on-the-uplinks) has the cause and valid figures.

The reference scenarios divide sizes and rates by 64, which leaves the disks with records of 64 KiB and 6% of headers. With a divisor
of 16, six seeds of `reference-disks` had 17.6 / 11.3, and 17.2 / 10.0 with the leader killed. No scenario has seeks.

With a lead time of zero, `slow-syncs` had -0.04 / -0.09, and -0.72 / -0.93 with the leader killed. So starting before the sync
replaces the headroom, logging ahead gains 0.56 s, and resuming halves the cost of a leader change, from 1.39 to 0.68 s.

## Destinations

Less idle time does not replace the tail rules: with three fixed substitutes, 82 of 300 modelled testbed seeds miss. The limit exists to
bound the new copysets, and their number depends on how many destinations a copyset uses, not on which. A copyset now takes the first
three of 32 candidates that are free, at any size. Only the leader remembers them, so a leader change can add up to three more.

The ratios are from `policy_benchmark`, as median / worst, at equal task latencies; the bound is 1.25.

| Cluster | Tail rules | Late choice |
|---|---|---|
| Testbed, 1,000 seeds | 0.90 / 1.23 | 0.92 / **1.32** (one miss) |
| 5x3, disks limit, 256 MiB | 1.12 / 1.20 | 1.11 / 1.20 |
| 5x3, uplinks limit, 256 MiB | 1.10 / 1.21 | 1.10 / 1.21 |
| 5x2, 40 chunks of 256 MiB | 1.15 / **1.35** | 1.18 / **1.35** |
| Testbed at scatter width 12, 11 chunks per copyset | **1.39 / 1.61** | **1.41 / 1.63** |
| 12,000 servers, width 60, one seed | 1.11 | 1.11 |
| 12,000 servers, width 200, one seed | 1.19 | 1.16 |

At width 12, a rack loses only about 36 copysets. The model's minimum ignores half-rate servers and uneven racks, so it is not known how
much of that miss a scheduler can avoid.

I expected to delete the rule that a late chunk waits for its fastest pair too. Without it, the 5x2 cluster's median was 1.49. It stays,
with the running copies in place of the tuned factor of 1.5. The double weight of host backlogs gained nothing and is gone. Scores with
the group's own duration or the least backlog of its sources changed the testbed's mean by under 0.01; the largest backlog of a
source, and a preference for fast pairs, were worse.

## Testbed

Margins in seconds on saturated FIFO links, alternating with 0.1.0, on a machine with a load average of about 30 to 120:

| Case | 0.1.0 | Now |
|---|---|---|
| No leader change | 0.64, 0.59, 0.47 | 0.50, 0.49, 1.00 |
| Leader killed; -3 is allowed | -2.28, -1.94, -0.99 | 0.45, 0.43, 0.03 |

An earlier run had 0.95 and 0.71. Without a leader change the gain is within the noise: the repair takes five or six rounds of
0.78 s. The highest peak was 24.5%. At four times the rates, one run had -0.14 s, and another, which failed to saturate the links, 0.26 s.
