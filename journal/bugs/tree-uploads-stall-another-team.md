# Uploads of small files stalled another team

**Found by** a model that tested flow control. Beside 32 `put -r` of 60 kB files on 100 Mbit/s links, another team's appends of 4 KiB took up to 25 s, and up to 58% were refused. 0.4.0 has it.

**Cause.** A batch of small files is just under 1 MiB, so it needed no write credit, and a client that retries refusals announces nothing. Over 100 MB were sent at once. They overflowed the FIFO links,
and shared the forwarding connections of the appends.

**Fix.** Such a client requests a credit above 128 KiB if it has other writes too, unless its frames are timely and a credit has reported no congestion within 2 s.
The finder's script, on real processes and a loaded machine; cells list the runs:

| Credit above 128 KiB | Median of the appends, s | p99, s | Failed |
|---|---|---|---|
| Only after a refusal, as before | | 10.2 | 38% |
| Unless frames are acknowledged within 2 s | 0.23, 0.71 | 2.9, 3.0 | 0 |
| Always | 0.03, 0.03, 0.06 | 2.6, 1.5, 1.0 | 0 |
| The fix, but other writes count only once they have a chunk | 0.03, 0.02 | 2.4, 4.0 | 0 |
| **The fix** | 0.03, 0.03 | 1.8, 2.1 | 0 |

The second row fails because frames without a credit overtake the others, and so stay timely. The third would add a round trip to every batch of a distant copy.

**The changes of the leader** are not caused by the traffic, as the masters' links are not shaped. They appeared, with every variant, in the runs in which the processes were starved of CPU time at a load average above 140,
and a p99 of 13 to 27 s with them. The table omits those runs. With a larger share of the CPU, the same builds had none of that at a load average of 300 to 430.

**Cost.** On an uncongested cluster, the concurrent batches of a command wait for one more round trip through their chain at its start, and then about every 2 s.
On a congested cluster, a write of over 128 KiB on a mount can wait behind its team's streams, as one of 1 MiB did.

**Test.** `SmallFileCrowdTest.ClientsThatRetryRefusalsDoNotStallASmallWrite`, in which a small write took 1.7 to 2.0 s, and now takes 0.2 to 0.3 s (simulated).
