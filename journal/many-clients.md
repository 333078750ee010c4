# Tens of thousands of clients

**Problem.** Above 7,000 sessions the leader evicted connections in a loop, and each eviction scanned all of them. After a pause, the
masters spent their time on handshakes that the clients had abandoned, and other masters waited in the same kernel backlog.

Limits now follow from the descriptors and the memory, and an eviction examines 64 connections. The listener empties the kernel's
backlog and reads the identity in each ClientHello, so servers go first. A separate port for servers was rejected, because it changes
every configuration. Clients are served newest first, and closed connections are skipped. These changes were not measured separately.

## Failover

The guess was that this would suffice. It did not. The figures are from five masters and eight client machines with 8 cores each,
16,384 sessions and 60,000 operations/s, through a silent power cut of the leader. The first row ran on another set of machines.

| Client | From the cut to a leader | Longest wait |
|---|---|---|
| Unchanged: 20 probes a second, and one call for each delayed query | 3 s | 50 s. The load never recovered, and 690,000 operations failed |
| Probes slow to three a second, mostly stay on a master that knows no leader, and delayed queries share batches | 1.4 s | 5.1 s, no error |
| Also only one hedge of a silent master each 350 ms, and a late leader hint is followed | 1.2 and 1.1 s | 4.5 and 5.4 s, no error |

The last change lowered the p99 of mutations over the run from 3.5 s to 2.4 and 2.7 s, but not reliably the maximum. Nearly every client
still connects to all masters, at up to 6,000 handshakes a second on each. Forwarding mutations through a follower would avoid that, and
was not built.

## Steady state

The p99 of the median load process was 40 to 50 ms on most client machines, against a target of 20. Under that load the test network's
own round trip had a median of 3 to 7 ms and a p99 of 7 to 17 ms, and each operation needs two. The leader's loop used 80% to 88% of a
core, polling included, with no function above 8% of its profile.

## The network's share

A second series had five 8-core masters, sixteen 4-core client machines and 10 s of warm-up. Its first guess, that the clients' machines or
the staggered start explained the p99, was wrong. The figures are in ms, for the median process and, in parentheses, the worst.

| Server | p50 | p99 |
|---|---|---|
| A TCP echo with the same connections and arrivals: one round trip | 2.7 | 8.1 (17) |
| 07e3ada | 20.9, 19.3, 19.9 | 50 (61), 49 (72), 52 (58) |
| The same at a half and an eighth of the rate | 11.1; 8.1 | 33 (50); 19 (30) |
| The same, pinned to four cores | 19.5 | 97 (103) |
| **Overlapping quorum checks and appends** (654d9d1) | 25.5, 16.8, 12.9 | 58 (64), 39 (45), 40 (59) |
| The same without polling | 15.4 | 39 (46) |
| The same with Reno instead of BBR | 13.6, 12.4 | 64 (82), 32 (44) |
| Also credits and the client rules below (f6c4b6e) | 15.5, 17.0, 17.7 | 42 (51), 52 (61), 49 (56) |
| The changes up to fa25542, with everything on one idle 32-core machine | 0.56 | 6.1 (9.4) |

**The target of 20 ms is missed on this network.** During the runs, a ping from a client to a master had a p99 of 9 to 16 ms, and one between
masters 9 to 22 ms. A request needs both in sequence; only a clock lease would save the second. A query waited a mean of 7 to 12 ms for its quorum
check, and under 1 ms in all other measured queues of its master.

A request used to wait for the check or append in flight as well. Overlapping them lowered the median by about 3 ms, and the p99 by less than
the variation between runs. The first of those runs was profiled, as was the pinned one. Only one check at a time asks every master, because on
this network all exceed the retry delay. The goodput of a flood of stats fell from 99.5% to 95.5% over a range of commits that includes this one; the
cause was not isolated.

## Fewer connections in a failover

In this series the leader's port was made silent by a routing rule, and its process was killed. Each failed or hedged query used to move a client to
another master. Now new queries stay with the latest target while none succeeds, a second hedge waits 1.5 s, and the search for the leader
starts at the master that answers queries. The price is that wait, instead of 0.35 s, for a client whose two masters fail together.

| Client | Handshakes | Longest wait, s | Refused operations |
|---|---|---|---|
| 07e3ada | 34,000 to 39,000 | 3.7, 4.2, 4.9 | None |
| With 654d9d1 | 34,000 to 39,000 | 5.4, 5.5 | None |
| Also credits and these rules (6776228) | 19,000 to 29,000 | 3.6, 3.4, 3.3, 2.1 | 347, 10, 111, 44 |
| **Also a margin for random arrivals in the backlog limit** (f6c4b6e) | Not counted | 2.2, 3.7, 5.03 | 0, 218, 0 |

Each run had 1.2 million operations. The refusals come from the clients' backlog limit. A simulation reproduced some of them: under a small limit,
the variance of the arrivals in a stall exceeded the allowance. The remaining ones are not explained. Neither is the run of 5.03 s, which had a
leader after 1.1 s.

## A livelock that the pauses caused

One of 5,000 simulator seeds (101407) found a client with a 1 s timeout that never reached a healthy cluster. The pauses left it two
attempts for each call, and every call started at the same two removed masters. A call that times out now passes its position in the
search to the next one.
