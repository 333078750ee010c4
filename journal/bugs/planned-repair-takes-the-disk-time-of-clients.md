# A planned repair took disk time that the main job needs

**Found by** [the benchmark](../main-job-seeks.md#measurements): at 540 MB/s during a rack repair, one run of three had a p99 of 1,127 ms and 68 refusals. 0.4.0 had none.

**Cause.** Since [N82](0.4.0-N82-repair-beyond-the-plan.md), that repair is planned. A plan has no idle rounds, so every disk stayed at its cap of 24% for 50 s, where rounds averaged 21%. The repair then ended 10 s before its bound.
The disks were 95% busy, so three points decide the tail.

Simulated: `overload_benchmark 555 --file-mib 512 --seconds 90` (95 or 100 for the last three rows), with a temporary trace of the disks' schedulers. Cells have the seeds 5 and 6, the two of six in which the regression showed.

| Build | Repair while all copies run, MB/s | Mean transfer, MiB | Median, ms | p99, ms | Refused |
|---|---|---|---|---|---|
| 0.4.0 | 155, 153 | 7.3 | 189, 167 | 865, 841 | 0, 0 |
| b5bb98f1 | About 178 | 6.2 | 234, 234 | 1,085, 1,257 | 5, 39 |
| The same with plans of six copy times | 154, 155 | 7.3 | 203, 181 | 926, 963 | 0, 27 |
| A plan lasts 1.25 times the even spread | About 173 | 6.3 | 227, 210 | 1,123, 1,159 | 16, 20 |
| Also half a copy time | About 170 | 6.1 | 230, 216 | 1,227, 1,188 | 12, 30 |
| A quarter of one, and it keeps its short chunks | 153, 154 | 5.7 | 195, 190 | 946, 1,082 | 0, 0 |

The two failed rows left the short chunks to later tasks, which took the released rate at once. At 555 MB/s both releases are at their limit: 0.4.0 refused 16 requests with seed 1, and the fix 77 with seed 7 and 2 with seed 8.

**Wrong guess.** I suspected the earlier refusals of a disk with a long queue. That rule triggered none of the first refusals in five traced runs; most followed requests that were really 1 to 2 s late.

**Fix.** A plan lasts at least 1.25 times an even spread over the disks at 25%, plus 0.7 of a copy time, less 1.5 s. That is within the bound by construction. It changes nothing where links limit the repair, as in the test of N82.

**Cost.** A short repair that the disks limit takes up to a quarter longer, as a long one does. Its fetches are smaller, and cost more CPU time.

**Test.** `ShortRepairTest.LeavesClientsTheDiskTimeThatTheBoundAllows`.

## Real processes

Six seeds of 4933d645, which had the last row of the table, alternated with 0.4.0. No run was discarded, and the host was contended in all. The run without a plan is inferred from its peak share of a link.

| 540 MB/s offered during repair | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 | Seed 6 |
|---|---|---|---|---|---|---|
| CPU wait, s | 94; 66 | 231; 26 | 23; 79 | 94; 66 | 231; 26 | 23; 79 |
| p99, ms | 909; 884 | **1,216**; **1,043** | 874; **1,200** | 964; 953 | 941; 901 | 882; **1,122** |
| Longest wait, s | 1.7; 1.5 | **2.9**; **2.3** | **2.2**; **3.4** | **2.2**; 1.9 | 1.8; 1.8 | 1.7; **2.4** |
| Refused requests | 0; 0 | **64**; 0 | 0; **63** | 0; 0 | 0; 0 | 0; **89** |
| Repair time / bound, s | 108/109; 109/111 | **108/106**; 95/105 | 106/111; 98/107 | 105/107; 98/108 | 100/107; 95/106 | **107/103**; 100/109 |

| | 0.4.0 | 4933d645 |
|---|---|---|
| Median, ms | 224 to 253 | 202 to 243 |
| Runs with a p99 above 1 s; with refusals; beyond the repair bound | 1; 1; 2 | 3; 2; 0 |
| Repair, MB/s | 126 to 143 | 147 to 150; 136 in the one run without a plan |
| Chunkservers' CPU, s/GiB | 7.2 to 8.4 | 9.1 to 10.0; 7.6 in that run |

**So the regression is not shown to be gone.** The plans still ended 9 to 11 s before their bound. I then raised the quarter of a copy time to 0.7, which by arithmetic gives about 141 MB/s.
The run without a plan confirms that the CPU time is that of the plan's small fetches. Longer fetches would lose more of each one-second window, which the test of N82 cannot afford.

[The same seeds](../earlier-figures.md#the-main-job-with-committed-stripes-on-339857cd) then ran on 339857cd, which also has the handling of slow peers. It repaired at 137 to 141 MB/s, and ended 3 to 6 s before the bound.
Its median was 204 to 215 ms against 216 to 271, and its p99 was lower in four runs. Seed 2 again had a p99 above 1 s, and 72 refusals; that run was not traced.
Over both series, three of twelve runs refused requests, against one of twelve with 0.4.0.

## A second search

**CPU time.** A profile of a planned repair on real processes has no hot spot: the largest item is the switch between tasks, at 7%, followed by copies and checksums. The extra time is that of three wakeups for each small fetch.
A one-second window holds only whole fetches, and has 2% of slack, so fetches of 100 ms would cost a copy up to 10% of its rate (calculated). They were left unchanged.

**Refusals.** A plan runs about eight copies on each disk. They share 48 MiB of buffers, so their transfers have 4 to 5 MiB instead of 8, which costs about two points of the disk's time (calculated).
Simulated with `overload_benchmark 555 --file-mib 512 --seconds 100`; each cell has the refusals and the p99 in ms:

| Buffers for copies | Seed 5 | Seed 6 | Seed 7 | Seed 2, which loses the leader |
|---|---|---|---|---|
| 48 MiB | 5; 1,165 | 0; 735 | 28; 969 | 156; 1,477 |
| 96 MiB | 0; 980 | 0; 775 | 0; 1,011 | 181; 1,528 |

The refusals of the seeds 5 and 7 fall into 5 s in which 6 to 10% more requests arrive than on average. The larger buffers were not adopted: four seeds do not establish the gain, and they would exceed `chunkserver.memory_limit`, whose shares are all assigned.
A limit of 1 GiB gives them, and is untested on the main job. The expected failure is `main_job_sustains_its_target_during_a_repair`.
