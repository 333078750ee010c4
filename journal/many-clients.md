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

## A livelock that the pauses caused

One of 5,000 simulator seeds (101407) found a client with a 1 s timeout that never reached a healthy cluster. The pauses left it two
attempts for each call, and every call started at the same two removed masters. A call that times out now passes its position in the
search to the next one.
