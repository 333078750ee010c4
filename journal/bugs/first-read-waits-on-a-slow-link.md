# A client's first read waited 1.6 s on a slow link

**How it showed.** `StreamLeavesAReplicaWithASlowLink` failed with 12 of 24 other seeds, in which the first read of the client chose the slow replica.

**Cause.** A read whose connection is receiving waited four hedge delays, and without a latency sample that delay is a guess of 0.4 s.

**Fix.** It waits two. Such hedges already run one at a time, and a useless one suspends them.

**Test.** `FirstStreamOfAClientLeavesAReplicaWithASlowLink` uses twelve new clients. The old test passes with all 24 seeds.
