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

`update` is not batched; "The length of the leader's queue" below examines its loss.

The chunkserver tests failed 2 of 12 runs while four retries halved any client's limit down to 8: the steady team was refused 3%
once, and got a share of 31% once. A floor of 8 plus twice the admissions of a target delay fixed that, but raised the slowest
write to 7.6 s. The floor is now three times the completions of a target delay, which a new flooding client does not have.
With it, `read` passed 14 of 14 runs and `write` 21 of 22. The failure had 64% goodput at a load average of 200, and its cause
was not found.

The binary of the master series contained up to ten object files that were some minutes older than its sources. Only the last
16 chunkserver runs used a clean build.

One `write` run had 86% goodput. Its median latency before the flood was 644 ms instead of about 10, so the machine had stalled.

## The length of the leader's queue

Three or four tests ran at once, at a load average of 20 to 195. The variants ran in consecutive groups, not alternately.

A profile of the masters' core during `contention` of `update` (`perf record -e cpu-clock`) had 5,484 samples in the flooded
masters and 5,590 in the reference ones, of which 877 and 931 were in the kernel. So system calls do not explain the loss, and no
refusal path was among the top entries. The profile was flat: unresolved symbols 433 against 378,
`HandleMutation` 140 against 154, `FairQueue::Acquire` 100 against 60. By the window's formula the 18 clients keep about 3,900
calls at the leader, and the closed loop has about 2,200. Cache misses are the likely cost; the machine has no counters to show it.

| `update` variant | Runs | Goodput in `overload`, mean | In `contention`, mean and range | Steady team's share |
|---|---|---|---|---|
| Call window of 64 calls plus 250 ms | 10; one failed | 100% | 96%; 89.5 to 101% | 49 to 50% |
| Updates in batches | 5 | 96% | 96%; 92 to 101% | 49 to 50% |
| 64 plus 100 ms | 5 | 100% | 97%; 93 to 100% | 38 to 40% |
| 16 plus 150 ms | 12 | 104% | 101%; 94 to 106% | 45 to 48% |
| 8 plus 125 ms while the client refuses mutations | 12 | 104% | 100%; 94.5 to 105% | 43 to 49% |
| **16 plus 150 ms while the client refuses mutations** (chosen) | 12 | 104% | 99%; 92 to 106% | 48 to 50% |
| The same, final series | 21 | 101% | 98%; 90.6 to 107% | 47 to 50% |

- The gain is about 3 points, with a standard deviation of 4 for one run. Two runs of the final series were below 92%, so the
  tests stay `marginal`.
- The conditional window leaves bursts, failovers and the reference cluster as they were. Its cost: if a commit takes more than
  150 ms without any queue, a refusing client is limited to about 16 / (latency - 150 ms) calls a second, and can keep refusing.
- **Wrong guess:** batching. One more case in `IsBatchable` raised the capacity from about 12,000 to 33,000 updates/s, but not the
  ratio. It was dropped, because `update` is the only flood of unbatched mutations in the tests.
- Both phases of one run were high or low together. The two clusters have equal quota periods of 20 ms, so their offset is fixed
  for a run, and one probably always starts with colder caches. With periods of 19.8 and 20.2 ms in a copy of the test, 32 of 32
  runs passed. The mean in `contention` stayed 98%, the standard deviation fell from 4.1 to 2.0 points, and the lowest goodput was
  94.3%. The test is unchanged: a change of its timing needs an independent review, and `stat` was not run that way.
- `stat` passed 7 of 7 runs before the change, which does not affect queries, and 18 of 21 after it, with goodput of 93.7% or more.
  The failures (refusals at 57 and 158 ms; 1.5% of the steady team refused) were among the six runs whose generator cores that
  experiment also used.
- `read` passed 1 run before the change and 8 after it, and `write` 2 and 12. The goodput of 64% did not recur.

## A more accurate measurement

On ten reserved cores, `stat` passed 10 of 12 runs, and its goodput ranged from 87 to 163% of the reference. The runs below were
made one at a time, in consecutive groups, while the machine's other cores were busy. Most changes were not measured alone.

| Finding | Evidence | Change |
|---|---|---|
| The offered load was a multiple of the initial capacity | In one failure the reference fell from 68,584 to 34,345/s, so the normal load of `after` was an overload | The load follows the reference's last second |
| The reference's queue depth came from a cold estimate of 0.5 s, and its throughput rises with the depth | 2,176 pending operations (75 ms) gave a goodput of 109 and 115%; 8,192 gave 95 to 104%; 24,000 (over 500 ms) gave 87 to 93% | The depth follows the measured capacity, at the 200 ms that were intended |
| The masters had the highest core, which served all disk interrupts of the machine | 23 million interrupts, and no `CONFIG_IRQ_TIME_ACCOUNTING`. The capacity was 29,000 to 46,000/s there, and 45,000 to 100,000/s in the next runs on another core, but fell again later | The core with the fewest device interrupts |
| The third team's commands also ran on that core | The dynamic linker alone had 5% of its samples | They run on the generator's cores |
| The check that the reference keeps half its capacity compared it with one early sample | Ratios of 0.501 and 0.510 from drift alone | It compares with the mean of that sample and the three normal phases |
| Intervals of 0.5 s differ by 10% or more between the clusters | Throughput and CPU time sampled every 100 ms; both used their whole quota | Floods of 9 and 6 s instead of 6 and 4 s, and periods of 19.8 and 20.2 ms |

The failure at 87% in `contention` was not reproduced with the intended depth, and its cause is not established. Its slowest
operations, at 1.3 s, were not stalls: passing runs have the same.

"Capacity" thus means the throughput at 200 ms of queueing. With a queue of over 500 ms the reference is about 8% faster, and
`stat` failed two of two runs at 10% of a core. The flood's batches hold 105 to 120 queries and the reference's 125, and the
first two seconds of a flood reach only about 90%.

| Rejected option | Result |
|---|---|
| A refusing client sends only full batches | 91 to 99% in `overload` against 92 to 98%, four runs each: no gain |
| `stat` at 15% of a core | 93 to 100%, four runs: no clear gain, and more load on the generator |
| Equal depth for each reference client instead of each team | 92 to 108% in `overload` and 99 to 116% in `contention`, seven runs: no better |

**Wrong guess:** duplicate attempts. The flood sends almost none.

**A product bug.** A `read` run refused 20 of the steady team's 937 operations, each within 1 ms. Five retries set the limiter's
refusing state, although the backlog was below the floor that protects such a client. The queue limit of that state is lower than
the floor: about 38 against 67 operations, with about 41 pending. The limiter now ignores retries below the floor unless it is
already refusing. The cause was deduced from the run's figures, and `RetriesCauseNoRefusalWhileTheBacklogIsShort` reproduces it.

**Control.** With `BacklogLimiter` admitting everything, `update` fails: refusals take 66 s at p99, successes up to 74 s, the
median in `after` is 62 s, and a master grows by 137 MiB.

**Final series**, interleaved and on one binary. [performance-0.1.0.md](performance-0.1.0.md#overload) has the other figures. `update` in `overload` averages 107%,
against 101 to 104% before, and the cause of that rise was not isolated. The accurate reference shows a real loss of `stat` in
`overload`, which the shallow one had hidden and which is not fixed. The start of the flood is the first thing to examine.

| Operation | Goodput of each run in `overload`/`contention`, in percent |
|---|---|
| `stat` | 96/113, 101/118, 94/112, 97/95, 95/97, 100/119, 94/105, 97/112, 97/108, 91/101, 96/104, 88/101 (failed), 93/92, 88/99 (failed), 103/102, 93/102, 95/103, 100/105, 98/108, 92/104 |
| `update` | 107/99, 108/98, 106/97, 109/101, 106/97, 108/98, 105/99, 106/101, 107/102, 104/101, 105/101, 107/99, 107/98, 107/98, 107/102, 106/100, 104/100, 107/101, 109/98, 105/99 |
| `read` | 102/101, 100/99, 99/99, 99/98, 102/102, 99/98, 98/100, 101/100, 99/101, 98/100 |
| `write` | 95/93, 98/99, 100/96, 100/96, 99/96, 99/96, 99/96, 101/98, 100/101, 102/99 |

## Requests that bypass admission control

A review of `MethodAccess::kClientExempt`, without a flood of real processes: a request has at most 4 KiB, and a connection stops
reading at 4,096 queued replies. `ScheduleBurst` does not suspend, and records at most 1,024 bursts for each disk. `ProbeLink`
waits for the client traffic limiter, and its waiters had no bound. Now at most 1,024 wait. That limit is shared by all teams; a
reader whose probes are refused uses its preferred replica.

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
