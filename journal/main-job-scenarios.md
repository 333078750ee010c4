# Scenarios of the main job's benchmark

## Problem and method

`bench/main_job` could not measure the mount, S3, a transfer during a repair or the time to a refusal. `--scenario` adds them on the same
emulated hardware. Every byte is verified. S3 parts use presigned URLs, to keep boto3's hashing and copying out of the timed path.

The runs used virtual machines with 32 AMD EPYC cores and seeds 1 to 3, and alternated within each table. Cells list every run in order.
*CPU wait* is the time for which the virtual CPUs waited for their host. The files of the main job were smaller than the reference 1 GiB, and
the repairs shorter than two minutes, so that six runs took about 20 minutes.

## Degraded goodput

`run.py . --file-mib SIZE --degraded RATE`. Every repair kept its bound, and used at most 24.2% of a link.

| Commit | MiB; MB/s | p99, ms | Longest wait, s | Refused | Repair, s | CPU wait, s |
|---|---|---|---|---|---|---|
| 0.3.0 | 576; 540 | 956, 789, 873 | 1.6, 1.4, 1.7 | 0 | 107, 108, 106 | 1.5, 1.3, 1.8 |
| 6cce2529 | 576; 540 | 996, 834, 887 | 1.9, 1.6, **2.2** | 0 | 103, 106, 103 | 1.0, 1.9, 1.8 |

| Commit | MiB; MB/s | p99, ms | Longest wait, s | Refused | Repair, s | CPU wait, s |
|---|---|---|---|---|---|---|
| 0.3.0 | 400; 560 | 939, 889, 959 | 1.4, 1.6, 2.0 | 0 | 84, 85, 83 | 2.8, 0.9, 0.8 |
| 8681329a | 400; 560 | 990, 891, 990 | 1.9, 1.7, 1.8 | 0 | 86, 80, 79 | 1.3, 0.9, 0.7 |

The newer commit's p99 is 0 to 6% higher in all six pairs, although the ranges overlap. The cause was not examined. Short repairs favor both: the 20 s before
the repair starts are a quarter of the run, and 0.2.0 missed 560 MB/s with files of 1 GiB.

## Parity and overload

Commit 41e5dbb7, files of 512 MiB. With `parity.enable=true` and `parity.interval=10s`, the loads were 95% of those without.

| Parity | Fault-free MB/s: p99, ms | Degraded MB/s: p99, ms | Refused | CPU wait, s |
|---|---|---|---|---|
| Off | 750: 614, 654, 648 | 540: 859, 863, 867 | **2, 3**, 0 | 3.5, 2.7, 1.3 |
| On | 712: 527, 554, 592 | 513: 818, 792, 805 | 0, **7**, 0 | 1.3, 1.2, 3.9 |

No stripe was committed in any run, so this shows the cost of the throttled encoder, and not its progress. The refusals were a regression of the
new admission, which de15f294 and 4ef9ef84 changed. One run of `--scenario overload --file-mib 512 --step-seconds 15`, before that change:

| Offered MB/s | Goodput | Admitted p99; maximum, ms | Refused | Refusal p99; maximum, ms |
|---|---|---|---|---|
| 700 | 625 | 1,377; 2,408 | 243 of 2,538 | 25; 345 |
| 1,120 | 610 | 1,330; 2,145 | 1,712 of 3,996 | 24; 276 |
| 2,800 | 638 | 1,467; 2,170 | 7,708 of 10,066 | 18; 395 |

## Single transfers

`--scenario wide` and `distant`, in MB/s. **The host was contended in both series**, most in the runs of the newer commits.

| `--one-file-mib 2800` | 0.3.0 | 1f75559a |
|---|---|---|
| CPU wait, s | 115, 42, 7 | 344, 61, 198 |
| Library write | 188, 207, 203 | 542, 692, 650 |
| Library read | 384, 383, 402 | 1,009, 1,021, 997 |
| `put` | 244, 258, 266 | 501, 629, 649 |
| `get` | 399, 554, 528 | 994, 1,004, 997 |
| `cat` | 320, 301, 316 | 822, 824, 841 |
| `put` from a pipe; its `cat` | | 471, 440, 650; 898, 787, 969 |
| Mount: write; read | | 416, 495, 580; 638, 808, 803 |
| S3: 16 parts of 64 MiB at a time; GET | | 473, 626, 611; 733, 850, 691 |
| 64 readers of 256 MiB | 752, 783, 761 | 1,936, 3,073, 1,640 |
| 30 ms away: `put`; `get`; `cat` | | 227, 314, 156; 743, 725, 240; 355, 616, 362 |

| `--one-file-mib 3400`; 2400 at 30 ms | Ceph 16 | d2f27fa9 |
|---|---|---|
| CPU wait, s | 1,040, 305, 10 | 1,686, 166, 46 |
| Library write | 175, 276, 294 | -, 563, 611 |
| Library read | 447, 751, 796 | -, 1,023, 1,035 |
| `put`; `get`; `cat` | | -, 459, 564; -, 984, 1,034; -, 855, 816 |
| `put` from a pipe; its `cat` | | -, 607, 624; -, 985, 960 |
| Mount: write; read | | -, 565, 573; -, 716, 778 |
| S3: upload; GET | | -, 600, 567; -, 748, 807 |
| 64 readers of 256 MiB | 693, 1,014, 1,258 | |
| 30 ms away: `put`; `get`; `cat` | | 213, 380, 348; 467, 773, 670; 299, 299, 552 |
| 30 ms away: `put` from a pipe; its `cat` | | 216, 442, 305; 526, 610, 603 |

The first `wide` run of d2f27fa9 exceeded a timeout of 170 s and left no figures. Contention is the likely cause, but a stall is not excluded.
The library's writes used 19 to 25 CPU seconds of the machine for each GiB, and left the disks 36 to 44% busy. Nothing was profiled.

## Single transfers of f39eb8c9

`--one-file-mib 5200`, under `setsid --wait`, in MB/s. The host was contended again, and the slowest runs of the mount, the upload and the 64 readers have the longest CPU wait.
The build step tried to touch 72 GiB of the guest's memory, because first-touch faults probably slowed `get` in earlier series (512 to 651 MB/s). The rows of the mount and the gateway
[are not comparable](gateway-throughput.md) with those above. d53a4a94 had files of 3,700 MiB, no touched memory and no alternation.

| | 0.3.0 | f39eb8c9 | d53a4a94 |
|---|---|---|---|
| CPU wait, s | 99, 214, 163 | 563, 472, 199 | 39, 91 |
| Library write | 195, 216, 192 | 733, 684, 794 | 668, 761 |
| Library read | 381, 414, 402 | 1,090, 1,083, 1,070 | 1,026, 1,060 |
| `put` | 263, 252, 248 | 678, 649, 729 | 658, 696 |
| `get` | 495, 464, 487 | 998, 950, 1,063 | 592, 1,050 |
| `cat` | 322, 317, 309 | 983, 877, 945 | 910, 892 |
| `put` from a pipe; its `cat` | | 753, 585, 743; 907, 952, 1,048 | 590, 642; 1,020, 990 |
| Mount: write; read | | 418, 647, 708; 509, 818, 1,005 | 750, 737; 980, 974 |
| S3: upload; GET | | 461, 576, 624; 1,014, 1,063, 1,077 | 623, 598; 1,024, 1,067 |
| 64 readers of 256 MiB | 772, 739, 755 | 1,716, 2,257, 2,526 | 2,533, 2,706 |
| 30 ms away: `put` | | 461, 342, 415 | 296, 274 |
| 30 ms away: `get`; `cat` | | 852, 811, 924; 857, 792, 862 | 719, 537; 635, 686 |

## Single runs

`--scenario overload --file-mib 640` of 5930b213, with a CPU wait of 3 s:

| Offered MB/s | Goodput | Admitted p99; maximum, ms | Refused | Refusal p99; maximum, ms |
|---|---|---|---|---|
| 700 | 560 | 1,913; 3,193 | 509 of 3,245 | 21; 62 |
| 1,120 | 596 | 1,467; 3,270 | 2,474 of 5,404 | 22; 262 |
| 2,800 | 596 | 1,452; 2,139 | 10,269 of 13,190 | 19; 834 |

With the same commit, 500 readers of 256 MiB got 2,908 MB/s without a failure, and the slowest took 45.4 s for the file (CPU wait 39 s). That run did not report the longest single request.

Three clusters of c7e949f4 with files of 1 GiB ran **at the same time**, with a CPU wait of 180 s, so they compare only with each other. None sustained its load.

| File system | Offered MB/s | p99; maximum, ms | Refused | Repair; bound, s | MiB for each seek |
|---|---|---|---|---|---|
| ext4 | 560 | 1,399; 4,329 | 311 of 23,212 | 169; 175 | 2.85 |
| ext4 with its journal on flash | 600 | 1,355; 3,893 | 252 of 25,839 | **176; 173** | 3.76 |
| XFS | 560 | 1,220; 3,163 | 92 of 23,028 | 167; 170 | 3.17 |

## Release 0.4.0

`--file-mib 1024` with default settings, which include parity. The first series alternated 91fa47cf with Ceph. Its third run failed on a contended host, so a second series
followed at higher loads. That one alternated with Ceph's dense runs, and it has no contended run. 530 and 540 MB/s were chosen to obtain a sustained load, which left no time for 560.

| | Ceph 16 | 91fa47cf | 849c01a0 |
|---|---|---|---|
| CPU wait, s | **2,665**, 16, 12 | 4, 4, **1,227** | 2, 4, 4 |
| 32 writers, MB/s | 233, 325, 314 | 470, 453, 468 | 476, 453, 450 |
| Fault-free: offered; goodput | 550; 531, 551, 554 | 750; 725, 743, 758 | 800; 778, 788, 803 |
| Its p99, ms | **1,077**, 782, 870 | 563, 571, 687 | 658, 689, 768 |
| Degraded: offered; goodput | 300; 303, 301, 301 | 530; 529, 528, 501 | 540; 539, 538, 541 |
| Its p99, ms | 915, **1,010**, 912 | 824, 834, **2,744** | 882, 853, 870 |
| Its longest wait, s | 2.1, 2.4, 1.9 | 1.8, 1.4, **6.0** | 1.7, 1.5, 1.4 |
| Refused | 0 | 0, 0, **1,596 of 29,375** | 0 |
| Repair, s | 190, 190, 185 | 185, 187, **227** | 186, 185, 193 |
| Its bound, s | | 197, 201, 204 | 199, 199, 205 |
| Its peak link share, % | | 23.9, 24.0, 24.0 | 24.1, 24.0, 24.0 |
| Stripes committed; pending | | 0; 2, 3, 6 | 0; 5, 4, 1 |

### Dense servers and overload

`--scenario dense`, with files of 1,536 MiB. The 64 readers start files for 15 s, and their goodput includes the time in which only the last ones still run.

| | Ceph 16 | 849c01a0 |
|---|---|---|
| CPU wait, s | 47, 128, 3 | 61, 5, 10 |
| 32 writers, MB/s | 1,051, 1,130, 1,137 | 1,726, 1,686, 1,753 |
| 64 readers, MB/s | 4,197, 3,828, 4,761 | 4,405, **3,801**, 4,276 |
| Their steady rate | 4,411, 3,817, 5,334 | 5,406, 5,396, 5,555 |
| Their slowest file, s | 27, 30, 26 | 30, 36, 29 |
| Degraded, 1,900 offered: goodput; p99, ms | | 1,903, 1,898, 1,881; 494, 483, 488 |
| Repair, s; bound 85 | | 78, 74, 76 |

`--scenario overload` of 849c01a0, with a CPU wait of 2, 1 and 3 s. The step at 700 MB/s is the first after the repair starts; why its p99 is the highest was not examined.

| Offered MB/s | Goodput | Admitted p99, ms | Admitted maximum, ms | Refused | Slowest refusal, ms |
|---|---|---|---|---|---|
| 700 | 557, 587, 589 | **2,014**, 1,665, **2,793** | 3,810, 2,681, 5,070 | 515, 452, 499 | 61, 124, 48 |
| 1,120 | 600, 614, 617 | 1,381, 1,432, 1,433 | 2,232, 2,561, 2,028 | 2,463, 2,317, 2,296 | 356, 284, 265 |
| 2,800 | 605, 610, 612 | 1,388, 1,256, 1,289 | 2,757, 2,752, 1,905 | 10,231, 10,543, 10,540 | 330, 272, 435 |

### Single transfers of e08c8a5d

`--one-file-mib 5600`, in MB/s. The build step touched 72 GiB of the guest's memory. The host was nearly idle, so the gain over f39eb8c9 is not only that of the code.

| | Ceph 16 | e08c8a5d |
|---|---|---|
| CPU wait, s | 2, 15, 1 | 9, 19, 1 |
| Library write | 295, 295, 301 | 897, 848, 840 |
| Library read | 791, 781, 804 | 1,086, 1,091, 1,077 |
| `put` | | 826, 737, 779 |
| `get`; `cat` | | 1,053, 1,025, 1,062; 957, 1,022, 1,019 |
| `put` from a pipe; its `cat` | | 740, 843, 825; 1,057, 1,046, 1,050 |
| Mount: write; read | | 817, 739, 841; 1,015, 1,045, 1,063 |
| S3: upload; GET | | 770, 789, 808; 1,081, 1,088, 1,073 |
| 64 readers of 256 MiB | 1,850, 1,472, 1,741 | 3,236, 3,223, 3,210 |
| 30 ms away: `put`; from a pipe | | 621, 639, 565; 605, 839, 615 |
| 30 ms away: `get`; `cat` | | 943, 960, 941; 919, 904, 867 |

With four files of 2,200 MiB, `bench/mirroring.py` of that commit took 4.50, 4.50 and 4.44 s for `put -r`, and 5.38, 5.31 and 5.28 s for `sync` (CPU wait 3 s).

### Cold data

`--scenario cold --file-mib 320 --set chunk.size=16MiB --step-seconds 8`, which is smaller than the scenario's defaults, so that six runs took 24 minutes. No request failed or was refused.

| | Ceph 16 | e08c8a5d |
|---|---|---|
| CPU wait, s | **609**, 5, 43 | 23, 27, 23 |
| 32 writers, MB/s; rackfs stores three copies first | 578, 808, 927 | 803, 826, 779 |
| Conversion, MB/s | | **90, 88, 91** |
| Space factor | 1.515, 1.514, 1.514 | 1.531, 1.533, 1.531 |
| 900 MB/s offered: goodput; p99, ms | 739, 733, 820; 3,470, 4,602, 2,518 | 851, 911, 895; 141, 159, 149 |
| 1,500 MB/s offered: goodput; p99, ms | 730, 713, 807; 11,174, 11,002, 9,436 | 1,498, 1,488, 1,497; 226, 231, 213 |
| Degraded, 450 MB/s offered: goodput | 447, 451, 450 | 453, 451, 451 |
| Its p99, ms | 557, 466, 472 | **1,894**, 945, **1,104** |
| Its longest wait, s | 1.8, 1.3, 2.0 | 7.1, 5.2, 5.0 |
| Repaired GB; seconds from the failure | 1.7, 1.6, 1.6; 144, 138, 137 | 1.8, 1.7, 1.6; 61, 59, 55 |
| Repair, MB/s | 13.8, 13.7, 14.0 | **43.5, 44.8, 46.2** |
| Its peak link share, % | | 23.9, 24.0, 24.0 |
| Reading all files, MB/s | 704, 670, 675 | 2,121, 2,298, 2,289 |

The conversion agrees with [the simulation](cold-data-path.md#at-the-size-of-the-scenario), and the degraded p99 is higher than its 656 to 713 ms. The pause just after the failure is a larger share of these short repairs,
which probably explains that; the time of the slow reads was not recorded. The two systems were not compared at the same repair rate.
