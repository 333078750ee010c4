# Credits from the masters

All runs used 8-core virtual machines whose speed differs by a factor of two, and `tests/cluster/test_overload.py`: three masters
share 10% of a core for `stat` and 30% for `update`. In `overload` two clients flood. In `contention` 16 flood against a team with two.

## Problem

Each client estimated its own call window and backlog limit, as a fixed base plus its recent completions. The bases add up, so the
queue grew with the number of clients. With 64 flooding clients, the median `update` took 7 to 11 s, and the queue could outlast the flood by 5 s.
The `stat` test also failed 2 of 20 runs, so both master tests were outside CI.

## Design

A master grants `window × team share × client share`, from the requests that are pending at that moment. A share is an equal part, or
the member's part of the pending cost if that is larger. The second term lets one busy client beside many light ones use the window.

| Option | Result |
|---|---|
| Record grants, and subtract them from the window | Not built: it needs state and a timer for each of 50,000 clients, and an idle client holds credits until then |
| Adjust one grant for each team by the measured delay | Not built: the feedback lags by a whole queue |
| Offer the free window to every client | Not built: all of them take it at once |
| **Shares of the pending requests** | Constant time, and no state for an idle client |

## Against the estimators

Release builds before (2bb0c6d) and after the change each flooded their own cluster at the same time, with all masters on one core. Each cell covers
four runs. The rows with 64 clients used an `-O1` build of the new code. With the old build on both clusters, the ratios were 0.99 to 1.02 for `update`
and 0.92 to 1.11 for `stat`.

| In `contention` | Flood's median, old | New | Slowest, old | New | Goodput, new / old |
|---|---|---|---|---|---|
| `update`, 16 clients | 1.4 to 1.9 s | 0.28 to 0.34 s | 5.6 s | 2.9 s | 0.92 to 0.95 |
| `update`, 64 clients | 7.3 to 10.6 s | 0.41 to 0.48 s | 15.6 s | 3.9 s | 0.94 to 0.97 |
| `stat`, 16 clients | 0.40 to 0.49 s | 0.28 to 0.32 s | 1.5 s | 2.1 s | 0.93 to 1.02 |
| `stat`, 64 clients | 1.5 to 1.9 s | 0.41 to 0.52 s | 13.7 s | 3.3 s | 1.01 to 1.52 |

An unbatched mutation costs the masters about 7% more, also in a closed loop. A profile gives up to 3% to the wait histograms with their clock reads,
and 1% to the grants. The rest was not isolated; the builds also differ by unrelated commits. Without a quota, `bench metadata` varied by a factor of two
in ten alternating pairs. With one pending operation for each client, the new build had fewer stats per second in seven of them, by 4 to 66%.

## What could not be deleted

Both call windows, the limiter's rate sampling and its multiplicative decrease are gone. The limiter and the retry budget remain, and the product
grew by about 240 lines. A grant cannot tell a flood from a burst, a closed loop or a failover, and reads and small writes have no credits.

| Limit of reads and writes while chunkservers refuse | Result |
|---|---|
| Unchanged | Refusal p99 of 0.9 s for `read` and 4 s for `write`; the slowest write took 12 s |
| The base falls from 16 to 3 | Passed, until chunkservers had less memory for requests. Then the retries ran out, and 6 of 8 `read` runs had a refusal p99 of 83 to 500 ms |
| Also subtract the retries per second | Fast refusals, but the team with two clients got 20% (one run) |
| **Also multiply by the remaining fraction of the retry budget** | Fast refusals, but that team got only 34 to 46% of the reads, and 1 of 20 runs failed |

Three more changes restored its share. These runs shared a busy machine.

| Step | Share | Slowest read |
|---|---|---|
| **Wrong guess:** other settings of the limit and the backoff | 23 to 50% | 5.4 s |
| Admission control caps the heaviest team after a lighter one is refused | 39 to 48%. In its unit test, over 40% instead of 16 to 25% | 5.4 s |
| A read pays one retry for all of its replicas. A trace showed that a token for each had halved the budget, and so the limit, in 0.5 s | 49 to 50% | 8.9 s |
| The backoff of a refused read is at most 200 ms instead of 1 s | 48 to 50% | 6.1 s |

## Tuning and mistakes

- A window of 1,024 plus 150 ms with a backlog of twice the grant gave a median of 0.5 to 0.8 s in `overload`. 256 plus 100 ms starved a simulated
  log with 100 ms of latency. 512 plus 150 or 200 ms gave about 6% more `stat` goodput in `contention` than the chosen 100 ms, through larger batches, at 1.5 times the latency.
- The allowance for an outage first grew at the earlier arrival rate even while operations completed. A team at twice its share then queued
  2 to 3 s. Completions now count against it.
- When many clients join, a backlog that was admitted under the whole window is left with a tiny grant. Half of its excess may now be pending.
- A fixed window for 0.1.0 masters gave 76 to 85% `stat` goodput, and 15% to the smaller team. It now follows the completion rate, and passed 4 of 4 runs.
  0.1.0 clients passed 4 of 4 runs against new masters.

## Why `stat` failed

Mostly measurement noise. As a control, both clusters ran the same closed loop. In 24 phases, one had 88 to 104% of the other's throughput, and 2 of 12
runs were below the limit of 90%. A phase gives the masters 0.6 or 0.9 s of CPU time, in slices of 2 ms on a core whose speed varies. The product's part is the first second of
a flood, at 70 to 95%, which costs about 2 points.

The test now applies the limit to three floods together, requires 80% of each, and applies all other limits to each. It disables polling, as the manual says for a CPU quota.

- **Wrong guess:** idle states of the core. A low-priority busy loop on it did not reduce the spread.
- **Wrong guess:** duplicate attempts. After the first second, clients sent 1.00 to 1.01 queries for each success.
- The capacity of `write`, measured for 2 s, was up to 168/s on disks that are limited to 160. It is now measured for 6 s.

## Final series

A release build of 419503e. The share is that of the team with two clients, and a run of `stat` has three floods.

| Operation | Passed | Goodput in `overload` | In `contention` | Share | Slowest refusal | Slowest success |
|---|---|---|---|---|---|---|
| `stat` | 20 of 20 | 93.8 to 100.1% | 96.1 to 103.1% | 46 to 48% | 41 ms | 3.5 s |
| `update` | 20 of 20 | 103.0 to 108.9% | 98.1 to 101.2% | 47 to 49% | 13 ms | 3.0 s |
| `read` | 20 of 20 | 99.6 to 101.9% | 98.3 to 100.4% | 49 to 50% | 13 ms | 6.2 s |
| `write` | 20 of 20 | 99.4 to 102.6% | 96.2 to 101.3% | 47 to 50% | 21 ms | 6.2 s |

Taken singly, 59 of the 60 `stat` floods were above 90%, and one had 89.6%. At f1cc0c1, 54 of 60 were, and the lowest had 87.2%.

With the `stat` test as above, 12 runs before 654d9d1 averaged about 99.5% in `overload`, and 20 runs at f1cc0c1 95.5%, with a higher capacity.
The overlapped quorum checks of that commit are a possible cause, which was not isolated.

## Limits

- 50,000 clients ran only in a simulation of the limiter and the allocator (`CreditFloodTest`); floods of real processes had at most 64.
- Each client may queue 9 operations even with one credit, and about 28 before its first refusal.
- Queries and mutations have separate windows, although they share a CPU.
- The chunks that wait for repair have no wait histogram.
