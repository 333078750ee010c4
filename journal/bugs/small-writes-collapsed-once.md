# One run of the small-write benchmark had 29 writes a second (not reproduced)

**Found by** a model that measured [the cost of 0.3.0](../cost-of-0.3.0.md), in one of ten runs of cc707c7. The median latency was 1.08 s.

**Attempt.** Six more runs of cc707c7 on a loaded machine, one of them after stream benchmarks of 256 MiB, had 3,212 to 3,990 writes a second.
To see whether a brief fault leaves a lasting slow state, a local cluster on its own ext4 loop device ran `rackfs bench stream --workload small`
once with each of these faults. Recovery was judged by the TCP segments sent in each second, which were back at their usual rate within about two seconds.

| Fault | Median latency, ms | Longest, ms |
|---|---|---|
| `fsfreeze` for 1.1, 3 and 7 s | 9.9, 9.9, 8.5 | 1,199, 4,046, 7,679 |
| Four freezes of 1 s, 20 ms apart | 11.2 | 2,147 |
| `SIGSTOP` of all chunkservers for 1.5 s | 9.8 | 1,555 |
| Of one chunkserver for 3 s | 10.1 | 833 |
| Of all masters for 1.5 s | 9.2 | 1,527 |

**Cause.** Unknown. The phase lasts 2 s and has 32 clients, so the bad run was about two writes for each client. Two seconds of slow syncs on the one disk
that all nodes share would explain it, but that is a guess: two runs that started during the four freezes had median latencies under 17 ms.
