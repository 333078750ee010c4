# Fair shares between teams, and the backlog of a failover

All runs shared the machine with builds and other benchmarks, at a load average of 40 to 170. Most rows are one or two runs,
and several changes share a row, so they show a direction and not each change's own gain.

## Problem

Below the servers' limits, requests were served in arrival order, so a team's share followed the number of its clients. The
masters' goodput at ten times the capacity was 79 to 102%. A failover at 60,000 operations/s refused 303,528 operations.

## Options for fairness

| Option | Result |
|---|---|
| Replies tell a client its part of the team's load, and it scales its limit | Not built: it trusts clients, and needs windows below one request |
| Refuse the heaviest team once requests queue | Not built: a refusal costs a master about as much as the request |
| One window of running work, and start-time fair queueing behind it (commit "Share masters and disks between teams, not between clients") | Fair. But after a failover, 3,000 light teams filled the window, and the busy ones ran one batch at a time: 39,000 to 46,000 operations/s for 1.5 s |
| The same, and each team may always run the base | **Chosen.** A team with 2 clients usually gets 43 to 51% against one with 16 |

A team alone is not limited, because the window caps the throughput of a resource whose own latency exceeds the target.

## What 16 flooding clients exposed

| Step | Goodput, and the share of the team with 2 clients |
|---|---|
| The fair queue alone | `update` 42 to 63%, refusals after 2 s: the clients' backlogs exceeded the master's limit and were refused and repeated |
| A call window in each client | `update` 76 to 91% |
| The wait of a batch doubles with each pending one, and a completion does not end it; also a larger quota | `stat` from 35 to 42% up to 71 to 84%. Each completion had released a small batch, so batches never grew |
| No copy to another master before twice the usual latency, and only probes while the successes come from the awaited one | `update` from 81 to 86% up to 90% |
| A limiter target of 250 ms | Reverted to 150 ms with a larger base: two floods no longer converged in the unit test |
| An overloaded client uses every master | `stat` share from 29 to 46% up to 45 to 47%. Both clients had sometimes avoided the same master |
| The limiter reacts after 4 retries, not 64, and the budget refills at 2 a second, not 20 | Slowest write from 9.6 to 5.7 s. A slow client had never drained its budget |

## Measuring the capacity

A fixed loop on an otherwise unused core ran 2,294 to 3,693 iterations per CPU second within 12 s. No comparison of two
moments can resolve 10% there, so an equal cluster on the same core now runs a closed loop during the flood. That loop has no
think time, and its depth follows the measured speed.

- **Wrong guess:** a remaining loss of 25% for `stat` looked like small batches. It was the test's third team, whose
  commands ran only on the flooded cluster. They now run on both.
- The reference uses as many clients as the flood. With 4 against 18, `update` showed 86% instead of 95 to 99%.
- Three masters in 5% of a core spend most of it on timers: 13,000 stats/s, against 70,000 at 10%.
- Four tests at once on 16 cores starve the load generator: 6 of 16 runs failed on the refusal time, at 57 to 243 ms.

## Series of the master tests

| Version | `stat` | `update` | Failures |
|---|---|---|---|
| Before the outage allowance | 3 of 4 | 2 of 4 | The steady team refused 8% after a stall. The slowest `update` took 8.1 and 9.0 s, once with goodput of 87 and 78% |
| Allowance for 5 s, first refusal at twice the limit instead of three times, `update` at 30% of a core instead of 20% | 8 of 10 | 10 of 10 | The steady team refused 2.5% after stalls of 0.4 s: the allowance ignored its usual backlog |
| The allowance includes the usual backlog | 10 of 10 | 10 of 10 | None, but the lowest goodput was 91 and 92% |
| The same, three minutes later | 9 of 10 | 9 of 10 | Goodput of 89% (`stat`), and 86 and 89% (`update`). Both tests therefore stay `marginal` |

The loss of `update` was not profiled. It is not batched, and a flood interleaves the requests of its clients where a closed loop
sends them in runs. Releasing the call window in bursts might recover that.

The chunkserver tests failed 2 of 12 runs while four retries halved any client's limit down to 8: the steady team was refused 3%
once, and got a share of 31% once. A floor of 8 plus twice the admissions of a target delay fixed that, but raised the slowest
write to 7.6 s. The floor is now three times the completions of a target delay, which a new flooding client does not have.
With it, `read` passed 14 of 14 runs and `write` 21 of 22. The failure had 64% goodput at a load average of 200, and its cause
was not found.

The binary of the master series contained up to ten object files that were some minutes older than its sources. Only the last
16 chunkserver runs used a clean build.

One `write` run had 86% goodput. Its median latency before the flood was 644 ms instead of about 10, so the machine had stalled.

## Failover at 60,000 operations/s

`bench/scale` with 3,000 teams, 12,000 chunkservers and a hundredth of the files, on 16 cores that the load saturated:

| Version | Longest wait | Refused |
|---|---|---|
| Batching, the first fair queue and the call window | 3.7 s | 40,585 |
| The same, with the allowance and a limit of 32,768 requests | 6.3 s | 71,992 |
| The same, with the kill 3 s into the load | 4.4 s | 8,604 |

The refusals that were traced came from the limiter. The benchmark had killed the leader right after a pause in the load, when no client had an
arrival rate. In the last run the outage took 1.3 s, most of the backlog drained in 1 s, and the rest was the starvation of
busy teams described above. Two other runs reached a time limit without a figure; the cause was not found. One of them
was the only run of the fix of that starvation, at a load average of 160.

TLS handshakes took about 3.3 cores at the masters during the outage, because waiting clients connect to every master. Limiting
new connections was not built.
