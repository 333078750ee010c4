# Hardware that nobody tuned for

## Problem

Flow control was tuned on one emulated disk and link. These runs look for a collapse, or a regression against 0.1.0, elsewhere.

## Early findings and wrong guesses

Single runs of development builds with `-O1`:

- At 9f765f7, 64 KiB appends beside streams had a p99 of 2 to 7 s and some failed, also where only links were full. One append
  waited 6.6 s at a silent rack loss beside idle disks, where 0.1.0 needed 0.6 to 1.9 s. On flash, one reader had 456 MB/s against
  802, and one writer 159 against 237.
- Clients 30 ms away seemed to collapse at 70 MB/s. The benchmark's delay line was saturated, and the round trip was 400 ms. It now
  uses eight processes.
- One stream seemed to read a real disk at half the rate of 0.1.0. The gap disappeared with the release flags.
- With a seek time of zero, the disk model looped forever between two adjacent requests.

## Emulated hardware

Release builds of commit 450b585 and of 0.1.0 ran alternately, with seeds 1 to 3. Each case had an otherwise idle virtual machine
with eight cores, and five servers with TLS. **Scrubbing was effectively off** for both, because 0.1.0 can only emulate full disks
by a short period, which overloads it. The files are far smaller than the archive's, so single transfers are short and noisy.

    bench/main_job/run.py CHECKOUT --servers-per-rack 1 --one-file --transfers 32:100 64:50 --small-appends 20 \
        --step-seconds 10 --set scrub.min_rate=1B/s OPTIONS    # 0.1.0: --set scrub.period=7d

| Case | Options |
|---|---|
| Flash | `--seek-ms 0 --disk-mb-per-second 500 --link-mbit 4000 --file-mib 256 --fault-free 300 --degraded 200` |
| A fifth of the speed | `--disk-mb-per-second 30 --link-mbit 200 --file-mib 24 --small-appends 4 --fault-free 25 --degraded 15 --step-seconds 20` |
| Twelve disks | `--disks-per-server 12 --file-mib 192 --fault-free 200 --degraded 120` |
| The others | `--file-mib 96 --fault-free 120 --degraded 70`, and `--seek-ms 12`, `--file-system xfs` or `--client-delay-ms 30` |

Cells list the three runs. Latencies are in ms.

| Measure | Flash | 0.1.0 | A fifth of the speed | 0.1.0 | Twelve disks | 0.1.0 |
|---|---|---|---|---|---|---|
| One writer, MB/s | 268, 281, 262 | 276, 279, 291 | 17, 18, 17 | 15, 15, 15 | 86, 76, 87 | 72, 87, 90 |
| One reader, MB/s | 972, 892, 912 | 548, 616, 1052 | 24, 24, 24 | 22, 22, 22 | 237, 168, 213 | 173, 236, 117 |
| `get`, MB/s | 296, 813, 1025 | 979, 913, 989 | 24, 25, 26 | 22, 22, 22 | 149, 152, 222 | 219, 148, 219 |
| 32 writers, MB/s | 480, 443, 450 | 374, 362, 342 | 33, 34, 33 | 26, 27, 28 | 149, 146, 149 | 159, 169, 172 |
| 32 readers, MB/s | 1649, 1549, 1671 | 1644, 1645, 1432 | 102, 99, 104 | 101, 106, 107 | 546, 540, 521 | 580, 561, 546 |
| 64 KiB append p99 beside them | 254, 440, 240 | 8605, 3565, 8998 | 2967, 1668, 2140 | 13925, 17041, 12717 | 170, 157, 149 | 4803, 5733, 3420 |
| The same beside 64 mixed streams | 521, 616, 353 | 4718, 6124, 4209 | 2947, 2820, 2688 | 13089, 9266, 12232 | 1143, 610, 778 | 6268, 9534, 8690 |
| Slowest team's share of those, % | 73, 43, 44 | 60, 36, 41 | 32, 34, 31 | 24, 8, 16 | 23, 28, 20 | 22, 41, 22 |
| Fault-free p99 | 91, 81, 96 | 93, 92, 150 | 676, 981, 1106 | 909, 1327, 946 | 394, 295, 296 | 313, 358, 327 |
| Degraded p99 | 140, 144, 119 | 162, 162, 192 | 1229, 1294, 1259 | 1583, 1727, 1875 | 445, 448, 386 | 492, 514, 433 |
| Longest wait | 815, 793, 884 | 874, 998, 784 | 1415, 1470, 1371 | 2063, 2146, 2432 | 1245, 1085, 1110 | 860, 1311, 943 |
| Repair time, % of the bound | 98, 92, 92 | 85, 85, 87 | 76, 78, 76 | 74, 74, 73 | 86, 87, 87 | 89, 89, 88 |
| Repair's peak on a link, % | 23.9, 23.9, 24.0 | 24.1, 24.1, 24.1 | 23.9, 24.1, 24.2 | 24.0, 24.0, 23.9 | 24.2, 24.3, 24.1 | 24.3, 24.2, 24.2 |
| Failed operations, in all | 0 | 81 | 0 | 12 | 0 | 74 |

| Measure | 12 ms seeks | 0.1.0 | XFS | 0.1.0 | Clients 30 ms away | 0.1.0 |
|---|---|---|---|---|---|---|
| One writer, MB/s | 70, 66, 71 | 51, 42, 44 | 78, 55, 69 | 74, 70, 66 | 44, 42, 48 | 38, 41, 35 |
| One reader, MB/s | 192, 176, 189 | 147, 139, 149 | 196, 205, 198 | 134, 127, 145 | 70, 69, 56 | 66, 68, 64 |
| `get`, MB/s | 187, 262, 242 | 232, 241, 227 | 226, 289, 255 | 216, 222, 212 | 96, 89, 102 | 102, 89, 105 |
| 32 writers, MB/s | 140, 130, 142 | 103, 97, 103 | 144, 144, 138 | 126, 129, 130 | 143, 119, 146 | 106, 97, 107 |
| 32 readers, MB/s | 433, 422, 441 | 336, 334, 355 | 516, 528, 512 | 389, 386, 382 | 326, 426, 403 | 370, 340, 358 |
| 64 KiB append p99 beside them | 1062, 1294, 968 | 7222, 7630, 9488 | 683, 422, 708 | 11392, 8669, 8877 | 1343, 699, 1039 | 10607, 4531, 5650 |
| The same beside 64 mixed streams | 1923, 823, 1249 | 9626, 9459, 12845 | 1011, 479, 712 | 10163, 7294, 6566 | 1140, 1173, 879 | 11456, 8282, 4540 |
| Slowest team's share of those, % | 36, 44, 20 | 22, 25, 18 | 36, 37, 19 | 23, 29, 15 | 22, 26, 21 | 23, 19, 18 |
| Fault-free p99 | 322, 358, 381 | 1016, 789, 1156 | 287, 286, 307 | 447, 505, 666 | 1372, 1291, 1364 | 1983, 1822, 1712 |
| Degraded p99 | 487, 513, 471 | 1774, 2171, 2438 | 411, 377, 381 | 985, 1143, 977 | 1209, 1254, 1051 | 1703, 1680, 1685 |
| Longest wait | 903, 1142, 992 | 2614, 4377, 3434 | 853, 944, 986 | 1954, 1734, 1451 | 1896, 1712, 1632 | 2242, 2542, 2509 |
| Repair time, % of the bound | 83, 83, 82 | 88, 88, 89 | 87, 86, 86 | 78, 79, 78 | 87, 87, 88 | 80, 83, 82 |
| Repair's peak on a link, % | 24.1, 24.0, 23.9 | 24.7, 24.0, 24.0 | 24.0, 24.0, 24.0 | 24.0, 24.1, 24.0 | 23.9, 24.1, 23.9 | 24.0, 24.1, 24.0 |
| Failed operations, in all | 0 | 311 | 0 | 260 | 0 | 196 |

Nothing collapsed, no operation failed, and every repair kept its bound and the cap on the links. The disks' cap was not measured.

## A real disk

`rackfs bench stream` on a local cluster of three racks without TLS, on one virtio disk that its host caches. Release builds
alternated. Rates are in MB/s.

| Machine, commit and size | Version | Write, 1 stream | Write, 16 | Read, 1 stream | Read, 16 |
|---|---|---|---|---|---|
| 8 idle cores, 450b585, 2 GiB | New | 842, 664, 605 | 1048, 859, 884 | 2309, 2194, 2000 | 2599, 2139, 2326 |
| | 0.1.0 | 713, 608, 591 | 635, 681, 832 | 2350, 2167, 2143 | 3119, 2642, 2825 |
| 8 other idle cores, 15ddcf2, 2 GiB | New | 696, 662, 692 | 947, 939, 1013 | 3075, 2933, 2861 | 4532, 3188, 3683 |
| | 0.1.0 | 657, 717, 638 | 985, 926, 888 | 2947, 2532, 3112 | 4030, 4087, 3504 |
| 32 overloaded cores, 15ddcf2, 1 GiB | New | 464, 542, 491 | 585, 601, 526 | 1741, 1718, 1515 | 1638, 1689, 1553 |
| | 0.1.0 | 491, 522, 429 | 555, 582, 552 | 1729, 1685, 1308 | 1737, 2065, 1689 |

## Misses

None of these was profiled.

- **Flash is slower than with 0.1.0 in places.** Sixteen readers of the real disk get 81 to 83% of its rate in all three pairs of
  450b585. On emulated flash, repair takes 92 to 98% of its bound instead of 85 to 87%, one writer's median is 4% lower, and one
  `get` had 296 MB/s.
- With twelve disks in a server, 32 writers have a median that is 12% lower, and 32 readers one that is 4% lower.
- Small appends keep a p99 of 500 ms in all runs only beside readers, on flash and with twelve disks.
- The slowest team often gets only 20 to 45% of an equal share. The streams have a Zipf distribution, so it may have too few to use
  more. A load with several streams for every team was not run.
- Clients 30 ms away, and servers at a fifth of the speed, exceed a p99 of 1 s.
