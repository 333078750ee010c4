# A team that ignored its credits starved the others

**Found.** A review listed it as a saturated CPU. A program that sent `stat` requests to three masters without waiting showed the effect:
another team's `mkdir` took 10 s.

**Cause.** The fair queues order requests that have been read, but reading and refusing cost about as much as answering. Each connection read
32 KiB in each turn of the event loop, so a turn grew with the number of one team's connections, and consensus needs several turns.

**Fix.** A server reads at most 256 requests of one team in a turn, and fewer if their headers are large. The rest stays in the transport.
Servers are exempt.

| Flooding connections to each master | Median and slowest `mkdir`, before | After |
|---|---|---|
| 1 | 0.14 s, 0.30 s | 0.07 s, 0.15 s |
| 32 | 2.3 s, 3.0 s | 0.06 s, 0.18 s |
| 500 | 10.2 s, one call that ended with the flood | 0.07 s, 0.17 s |

Each cell is one flood of 10 s, at a load average of 65 to 95 on 32 cores. A flood of `mkdir` requests ran only after the fix, and gave a median of
at most 0.08 s.

**Test.** `InputLimiterTest.ManyConnectionsOfOneTeamDoNotDelayAnotherTeam`. Without the limit, all 4,096 requests of the flood preceded the other.

**Cost and limits.** One yield for every 256 requests of a team. A flood still uses the CPU time that nobody else needs. In four concurrent pairs of
`bench metadata --clients=16 --depth=64` on the loaded machine, this and the other fixes of the metadata together gave 0.81 to 1.07 times the
creates, and 0.88 to 2.1 times the stats. Three consecutive pairs under a rising load gave 0.29 to 0.97 times the creates.
