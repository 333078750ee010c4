# The quorum check of a read

**Problem.** A linearizable query took 0.30 ms, and 32 closed-loop clients reached 36,000 stats a second. A follower asked
the leader for a read index, and the leader asked all four followers: six hops for a client. Under that load the leader's
loop spent 59% of its time in `sendmsg`, at about 10 µs a call on this virtual machine, all of it for Paxos. The followers
were half idle. Clock leases were ruled out, because a paused process must not serve a stale read.

| Option | Hops | Messages of the leader for a follower's check | Result |
|---|---|---|---|
| The follower asks the leader, which asks everyone | 6 | Up to 5 | The former design |
| The same, with only a majority, and the follower's request counted as its vote | 6 | Up to 2 | Not built: it keeps two round trips |
| All queries go to the leader | 4 | 2, and every reply | Not built: one loop cannot answer 540,000 queries a second |
| Any majority reports its last log index, and the reader waits until that is applied | 4 | 0 | Not built: reads would wait for the sync of concurrent writes, and for entries that are never chosen |
| The reader asks the leader for its ballot and commit index, and at the same time the rest of a majority for their promises | 4 | 1 | **Chosen** |

**Why the votes need no order.** All are cast after the read has started. If a later leader had committed anything before
that start, a majority of recovered masters had promised its ballot, and one of them is among the voters. So every earlier
commit belongs to the voting leader or its predecessors, and is at or below the commit index in its vote. The majority is
that of a membership which the leader had at its vote or later; the reader checks that its own log reaches that far.

The vote also delivers the commit index, so the empty Accept that followed each commit to every follower is now sent only
at a tick. A lone commit costs the leader four messages instead of eight.

**What failed.** The first version had no fallback, and a simulation test found that a follower that reached only the leader
had stopped serving. It now also asks the leader to check the quorum after 2 ms.

**Result.** On the shared machine, with 16 cores and no modelled chunkservers, 32 clients went from 94,000 to between 140,000
and 148,000 stats a second, and one client's stat took 0.05 ms. These runs were not alternated, and the second includes other
changes to the event loop. Each query still costs its own two system calls on both sides, and each check four more.
