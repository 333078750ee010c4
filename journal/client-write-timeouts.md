# When a writer leaves a replica chain

[Write credits](write-credits.md) have since replaced these timeouts.

## Problem

A writer must leave a silent rack within 1 s, but must not abandon healthy chains on slow disks or links. An abandoned
transfer cannot be cancelled, so each false alarm adds load and makes the next one more likely.

## Options

1. **One adaptive timeout.** Not built. It cannot say which of three replicas is at fault, so the replacement chain can
   include the same rack, and two timeouts in a row miss the target.
2. **Probe the three servers after 150 ms, and keep a longer timeout for chains that answer.** Chosen. The verdict is
   relative (one server is silent while another answers), so congestion at the client accuses nobody, and it names a rack.

## What went wrong

All figures are simulated: `SlowWriteTest.SlowClientLinkCausesLittleRetransmission`, 8 files of 8 MiB over a 2 MB/s client
link, which takes 33.6 s at best. Chunks are sealed after 10 s without a commit there.

| Version | Bytes sent / file bytes | Result |
|---|---|---|
| Probes and timeouts, a window for each chunk only | 5.7 (one seed) | All 8 writes timed out |
| Plus a client-wide send window, a 3 s timeout before the first reply, and commits of partial progress after 2 s | up to 1.88; above 1.3 for 17 of 24 seeds | Completed, in up to 63 s |
| Plus only one waiting frame for each chunk | 1.00 for all 24 seeds | 33.6 s |

The three changes of the second row were not measured separately. I had expected false stall verdicts to be the danger. The
errors showed something else: 32 MiB of queued frames delayed the writer's own commits until its chunks were sealed as
idle, and it then wrote the same bytes again. The remaining excess in the second row had the same cause, because the first
writer queued all its frames ahead of the others.

With disks that are all 30 times slower, and with 64 concurrent writers, the ratio was 1.00 in the second version.

## A similar mistake in queries

The failover delay of queries was first estimated from all replies. The late reply of a paused master then raised it, from
0.10 s to 0.27 s over four successive pauses (simulated). Only the attempt that wins is sampled now.
