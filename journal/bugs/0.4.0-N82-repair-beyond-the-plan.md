# A repair of more than six copy times missed its bound

**Found by** CI, in which `test_repair_on_saturated_links_keeps_cap_and_bound[waiting-fifo]` once took 8.97 s against a bound of 8.61 s. 33 diagnostic runs had passed.

**Wrong guess.** That bound implies 15% more lost bytes than usual, and the repair was 1.7 s late. A delay between the test's time stamp and its power cut would explain both, so I suspected that `nft` waited for the
removal of another test's namespaces. Beside that removal it took at most 0.07 s.

**Cause.** I ran the test 72 times on an idle 32-core machine, three at a time, with a log line for each task. One run failed, with 8.73 s against 8.65 s. It had lost 113 chunks and the others at most 104, and it was the only one
without a [plan](K16-repair-exceeds-bound.md). A plan needed a sixth of the full rate for each copy, so it covered at most six copy times. Beyond that, copies run in rounds, which take about 15% longer than their
bytes need, and of which the last is nearly idle. The bound's 25% cover both only from about twelve rounds on. The random placement of the test reached that gap once in 72 runs.

**Fix.** A plan may last for twelve copy times. In the scheduler's model, the ratio to the least time (median, worst) and the seeds above 1.25:

| Cluster; lost replicas | Six copy times | Twelve |
|---|---|---|
| Testbed with 120 ms for each task; 107 | 0.82, 0.86; 0 of 100 | The same |
| The same; 120 | 1.13, 1.20; 0 | 0.85, 0.93; 0 |
| The same; 169 | 1.13, 1.26; 1 | 0.91, 0.95; 0 |
| The same; 221, for which the least rate of 160 KiB/s allows no plan | 1.13, 1.25; 1 | The same |
| 10x10; 368 | 1.24, 1.30; 16 of 50 | 1.01, 1.04; 0 |
| 10x10; 481 | 1.19, 1.26; 1 | 0.98, 1.01; 0 |
| 5x3; 35 | 0.97, 1.05; 0 of 100 | 0.98, 1.08; 0 |
| 5x3; 81 | 1.07, 1.15; 0 | 1.05, 1.09; 0 |

[Real processes](../cost-of-the-first-fixes.md) with 103 to 131 lost chunks met the bound in 9 of 9 runs, and 0.4.0 missed it once, which is only weak evidence.
The fix also ends the expected failure for four lost chunks on each server (N47).

**Cost.** A chunk that is lost during a plan, unless it is a last replica, waits for up to twelve copy times instead of six.

**A probable second cause, in the fixture; unconfirmed.** In the first complete run of CI with this fix (555895b7), the test took 8.58 s against 8.54 s, with 110 lost chunks. Its counters show that two racks sent only 4 and 6 chunks, so the others sent up to 12 instead of 10.
All three known failures lost 110 to 113 chunks, where 96 are usual, as if about two racks had received no data. The testbed began its load once all servers were *live*, but a server gets chunks only once its disk is reconciled.
In 12 of 210 starts, six at a time, some disks were still reconciling then, and in 7 whole racks were not writable. The test's bound assumes an even spread over all racks; the promise counts the bytes that must cross the busiest link.
`run_testbed` now waits until every disk is online. The limits and the load are unchanged. That the failed runs had such a start is inferred from their counts, because they kept no logs.
Placement that stays on the first servers is a bug of its own, with the expected failure `restart_confines_new_chunks_to_first_servers`.
A model that had not written the change accepted it as equally strict, but noted that a poor choice of sources would give the same counts. A forced uneven start with a bound for each resource would decide that; it has not been run.

**Remains.** A repair of small chunks just beyond the plan can still miss by a little: `test_repair_of_small_chunks_meets_the_bound`. One of the 72 runs lost only 60 chunks, and met its bound by only 0.17 s.

**Test.** `ShortRepairTest.MeetsTheBoundWithThreeToFiveLostChunksForEachServer`. The limits of the timed test are unchanged.
