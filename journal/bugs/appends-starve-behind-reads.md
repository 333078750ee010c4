# Admitted appends starved behind reads on a full uplink

**Found by** [the runs on separate machines](../fleet-runs.md), whose admitted appends had a p99 of 12.5 s under overload.

**Cause.** On a link that drops packets, the many connections of reads displace the few that forward writes. Each read stays fast, so its own limit never acts.

**Fix.** While its uplink is 80% full and a disk refuses writes that are still a second late, it admits a quarter of its usual reads. The rule cannot cause a first refusal.

One run each on a busy machine: four racks of eight servers with FIFO links of 3.9 and 10 MB/s, CUBIC, and 70% reads and 30% appends of 128 KiB.

| Fraction of the read limit | At 1.3 times the uplinks: appends' p99, s; appends and reads refused; goodput | At 2.5 times |
|---|---|---|
| 1 (two runs at 1.3) | 4.5 and 5.1; 54 to 58%, 2%; 94 to 98% | 6.4; 88%, 39%; 97% |
| 0.4 | 3.0; 35%, 19%; 96% | 3.9; 70%, 54%; 95% |
| 0.25 (chosen) | 2.9; 24%, 30%; 94% | 3.3; 59%, 65%; 93% |

**Remains.** That is still over 2 s above the idle p99, and the separate machines were not run again. Write credits still follow the configured bandwidth; appends of this size need none.

**Test.** `StarvationTest.OnlyARefusingBacklogWithALateRequestMakesAnotherYield`. The simulator drops no packets.
