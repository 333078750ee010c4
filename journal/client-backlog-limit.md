# Refusing overload in the client

## Problem

Admission control had only been simulated, with handlers that cost no CPU time. `rackfs bench overload` offers ten times the
capacity for 6 s beside a team that offers 0.3. All runs were on a shared machine with a load average of 40 to 200. With each
master confined to 10% of a core, one run of the original code gave:

| Operation | Capacity | Goodput | Refusals, p99 | Steady team | 5 s after the flood |
|---|---|---|---|---|---|
| stat | 15,700/s | 31% | 24.9 s | 57% refused | Every operation of the flooding team refused |
| update | 3,970/s | 60% | 61.7 s; 72,683 unknown outcomes or timeouts | Median 1.3 s | Median 57 s |
| read, disks at 40 MiB/s | 479/s | 98% | 70 ms | Served | Normal |
| write | 158/s | 99% | 130 ms | Served | Normal |

Requests waited in socket buffers and in the client, where no server sees them. Refusing one costs a master about as much as
executing it, so no rule in the server can keep the goodput at ten times the capacity. The feared loss of goodput in replica
chains did not appear on real processes.

## Options

- **Throttle by the servers' refusal rate only.** Not built: those refusals arrive after the queue, seconds late.
- **A fixed limit on pending operations.** Not built: it refuses bursts and failovers, or is too high for a slow cluster.
- **Limit = base + completion rate × target delay** (chosen), as in FAST TCP. Without the additive base, every split of the
  capacity is an equilibrium, and a light client is refused as often as a flooding one.

## What each step changed

| Step | Result |
|---|---|
| The limit, once all completions of an interval are slow | Goodput of 97% or more, and recovery. Refusal p99: update 18 ms, read 29 ms, write 171 ms |
| Decrease the limit when the retry budget starts to drain | Write 4 ms: before, admitted writes used up the budget and then failed slowly |
| Decrease once per round trip | Before, one burst of refusals took the limit down to 8, and stat goodput to 56% in one run |
| Count a gap as an outage only after 600 ms; average the rate | Replies in large batches looked like failovers; one update run had queued 4.6 s |
| Limit the backlog before the first reply, by the earlier rate | Stat p99 had been over 250 ms in three runs, with queues of 1.2 to 1.6 s; then under 3 ms in every run |
| Retry budget 1,024 instead of 256 | Wrong guess: alone it made slow write refusals slower (540 to 755 ms). Kept as room for admitted operations |
| Data base 16 and target 200 ms, instead of 64 and 400 ms | Write p99 from 1.2 to 4.2 s down to 0.6 ms: the first 256 writes of each client were 4 s of work |

The last step refused small records during a rack failure in an existing test. They share frames, so they now have the limits
of metadata. The final figures are in [performance-0.1.0.md](performance-0.1.0.md#overload).

## Closed loops on a slow cluster

`rackfs_scale large-objects` keeps 1,024 creates pending, and was refused in a test run beside seven other clusters on one disk.
The limit is 2 × (384 + 0.15 s × the completion rate), which is below 1,024 under 850 completions/s. The allowance for a burst
did not help, because every batch of replies that took the backlog below the base started a new, smaller burst. A simulated
closed loop of 2,000 reproduced it once the server slowed to 200 operations/s.

A closed loop cannot start operations faster than they complete, so the refusal was wrong. The limit is now at least the recent
maximum of pending operations. A flood passes that maximum at once, and a refusal clears it. A loop that is first filled slowly,
over more than 37 ms on a slow cluster, still looks like a flood, so the tool also retries refusals.

## Mistakes in the measurement

- `nice` has no effect across scheduler autogroups, so the load generator fell up to 400 ms behind, which counted
  as refusal latency. It now runs in a control group with a high weight, with one thread per client.
- The capacity of a CPU quota drifted by a factor of two within 20 s, so it is measured before and after, and the flooding
  team's normal load went from 0.3 to 0.1.
- A closed loop without think time sends whole batches. Against it, update goodput was 89% in two of three runs. With 10 ms of
  think time it is 92 to 106%. Requests that arrive singly probably cost more; that was not profiled.
- Throttling the masters' log to 512 KiB/s gave a steadier capacity but stalls of 1 s without any overload. In that setting the
  steady team had about a quarter of its operations refused in two of three runs, and goodput was 89% once.

## Limits

A client cannot tell who caused the queue. One that sees more than 0.4 s of delay with over 1,024 operations pending refuses
its own. Below the servers' limits, shares are equal between clients, not between teams. Masters were only tested confined, with
two flooding clients. team-fair-queue.md continues from there.
