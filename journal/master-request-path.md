# The request path of the masters at 12,000 chunkservers

Figures in this entry come from `bench/scale` on a 32-vCPU machine that ran other work, at a load average of 45 to 105,
unless they say otherwise. Identical runs there differed up to sixfold, so profiles and concurrent runs guided the changes.
`docs/scale.md` has the figures of an idle machine.

## Heartbeats

12,000 servers send each master 48,000 heartbeats a second. The heartbeat thread was saturated (75 to 84% of a core that
it had to share), 30% of it in `sendto` for the replies. The request loop merged 4,800 arrivals at once through a tree of
names, and both threads waited for one glibc arena lock (10 to 14% of each).

| Option | Result |
|---|---|
| A longer interval in large clusters | Not built: the 500 ms, 2 s and 3 s silence thresholds would all have to grow |
| Pass only changed heartbeats to the loop | Not built: the counters of a busy server always change, so only the model would gain |
| Answer one heartbeat in eight from 8,000 servers on; pass arrivals as a vector, stored in slices of 256 | **Chosen.** The heartbeat thread fell to 45 to 54% |

With a dead timeout of 10 s and a load average above 100, one run declared 474 modelled servers dead. The machine starved
senders and receivers alike; the cause was not isolated. The default timeout is 5 minutes.
One possible cause was found later: heartbeats that a master's full socket dropped counted as silence. Its listening time now
advances in proportion to the datagrams that it received. Stopping it at any drop was rejected, because a master that is always
overloaded would never declare a death. That run was not repeated, and starved senders are still silent.

## Allocator

A commit passes through nine coroutine frames and several Protobuf trees, and `malloc` and `free` were a third of the
leader's loop. Four clusters ran at the same time (3 masters, 600 servers, logs on tmpfs), once:

| Allocator | Commits/s | Mix, operations/s | Idle chunkserver |
|---|---|---|---|
| glibc | 48,900 | 94,700 | 18.2 MiB |
| mimalloc 2.0.9 | 72,000 | 139,100 | 19.3 MiB |
| **jemalloc 5.3** | 79,500 | 153,400 | 19.3 MiB |
| tcmalloc 2.10 | 73,300 | 137,300 | 22.4 MiB |

Freeing the command right after its serialization, and not after its commit, is part of all four rows and was not measured
alone.

## Which master answers a query

Clients chose the master with the fewest pending requests. A follower's answer includes a round trip to the leader, so the
leader always looked best: it ran at 100% and two followers at 32 and 37%. Weighting the leader's pending requests by 32
moved that to 53 to 59% and 74 to 79%.

## Retry storm

When all chunkservers restarted under an open loop of 30,000 operations/s, the cluster did not recover in 100 s. Allocations
were refused for a moment, a backlog formed, and every pending call polled or hedged on its own: to each master in turn,
then every 200 ms. The load on the masters grew with the backlog, and the leader lost its leadership.

| Option | Result |
|---|---|
| A token for every extra attempt, refunded by successes | Not built: a bucket large enough to drain a backlog does not limit 3,000 clients |
| One probing call, and a wait list | Not built: a call that fails for its own reason would block the others |
| While nothing succeeds, 20 repeats a second for each client; all others follow the first success | **Chosen.** 2,000 mutations during a simulated election send 235,440 bytes instead of 1,137,817 |
| Also, no copy to another master while the first is still answering | **Chosen**, by reasoning |

On the shared machine, 30,000 operations/s from 3,000 clients still overloaded the load generator in most runs, with or
without these rules, so the end-to-end gain was not measured there.

## On an idle machine

The wrong guess of this entry was that the shared machine explained the overload, and that an idle one would be several
times faster. It was not: 52,000 commits/s, 166,000 operations/s of the mix, and a p99 of 129 to 238 ms at 60,000/s. A
failover at that rate still overloaded the masters for 14 s, so the two client rules do not remove the retry storm. The runs
with a snapshot and with a full listing at that rate did not end within 135 and 175 s, and used about 18 and 20 cores
throughout, which suggests the same overload; they were not profiled.

Profiles on the shared machine are flat after the changes above: allocation 16%, the kernel 16%, the state machine 11%, the
refresh of 12,000 servers every 100 ms and their heartbeats 10%, and the rest spread over coroutine frames and Protobuf
copies. No local change gives the factor of four that the targets need. [Batching](master-batching.md),
[read votes](master-read-votes.md) and [cheaper background work](master-background-work.md) followed.
