# Figures that the manual no longer has

These are of releases up to 0.4.0, or of their development builds. The manual had them until 0.5.0.

## Single transfers of 0.4.0

[These runs](main-job-scenarios.md#single-transfers-of-e08c8a5d) of e08c8a5d alternated with Ceph, and had a CPU wait of at most 19 s. 0.3.0 had files of 5,200 MiB, in another series on a contended host.
No client of rackfs used more than 952 MiB of memory for a single transfer through a command, the mount or the gateway. Bold figures miss their target.

| MB/s | rackfs | Ceph | 0.3.0 | Target |
|---|---|---|---|---|
| Library write | 848 (840–897) | 295 (295–301) | 195 (192–216) | 800 |
| `put` | **779** (**737**–826) | | 252 (248–263) | 800 |
| `put` from a pipe | 825 (**740**–843) | | | 800 |
| Write on the mount | 817 (**739**–841) | | | 800 |
| S3 multipart upload | **789** (**770**–808) | | | 800 |
| Library read | 1,086 (1,077–1,091) | 791 (781–804) | 402 (381–414) | 1,000 |
| `get` | 1,053 (1,025–1,062) | | 487 (464–495) | 1,000 |
| `cat` | 1,019 (**957**–1,022) | | 317 (309–322) | 1,000 |
| Read on the mount | 1,045 (1,015–1,063) | | | 1,000 |
| S3 GET | 1,081 (1,073–1,088) | | | 1,000 |
| 64 readers of 256 MiB | 3,223 (3,210–3,236) | 1,741 (1,472–1,850) | 755 (739–772) | 2,500 |
| `put` from 30 ms away | 621 (**565**–639) | | | 600 |
| `get`; `cat` from 30 ms away | 943 (941–960); 904 (867–919) | | | 600 |

## Oversubscribed uplinks

[These runs](oversubscribed-uplinks.md#results) of d365edc (`-O1`, eight cores) have 1 Gbit/s uplinks and a roofline of 359 MB/s.

| Offered MB/s during repair | p99, ms | Longest wait, s |
|---|---|---|
| **260** | 698 (668–727) | 1.4 (1.4–1.5) |
| 305 | 996 (902–1,088) | 1.9 (1.7–2.5) |

## Streams on one disk

`spinning_disk_benchmark STREAMS 1 1 256` **simulates** 256 MiB streams. In single runs of d1f9d8d, 2, 10, 50 and 200 writers get
74, 79, 80 and 78% of the sequential rate. Readers get 82, 82, 77 and 76%.

## Separate machines

Servers are one-core virtual machines with TLS, capped at 200 Mbit/s and 30 MiB/s, without seeks.

On [40 servers](write-credits.md#uploads-on-separate-machines) without scrub load (f467481, clients d1f9d8d, `-O1`), 32 concurrent `put` commands of
320 MiB reach 88% (85–92) of the links' limit, against 42% (37–43) for 0.1.0. In two runs each, 96 reach 93–96% and 200 reach 90%.
None failed, and under 0.01% was stored twice.

On [100 servers](hundred-machines.md), `bench/separate_machines/run_machine.py` ran the main job without a failed request or lost chunk.
Both versions scrubbed, but the emulation is harsher for 0.1.0.

| Measure | 450b585 | 0.1.0 |
|---|---|---|
| Storing 48 files, MB/s | 629 (598–639) | 475 (469–484) |
| Reading them, MB/s | 998 (991–1,001) | 1,130 (1,127–1,142) |
| Degraded p99 at 500 MB/s, ms | 1,215 (1,211–1,270) | 1,506 (1,419–1,542) |
| Longest wait, s | 2.3 (2.1–2.6) | 3.0 (2.8–3.1) |
| Repair time, s; bound 120–123 | **133 (123–147)** | 130 (123–131) |
| Repair's peak link share, % | **25.4 (25.1–26.0)** | 24.9 (24.9–25.4) |

## Overload

`tests/cluster/test_overload.py` limits the servers' CPU or disks, and offers ten times their closed-loop throughput. Ranges cover
[20 runs](master-credits.md#final-series) of 419503e on eight cores. A `stat` run combines three floods; the worst single flood had 89.6%.

| Operation | Goodput | Slowest refusal, ms |
|---|---|---|
| `stat` | 94–100% | 41 |
| `update` | 103–109% | 13 |
| `read` | 100–102% | 13 |
| `write` | 99–103% | 21 |

## Other peers

`bench/peers/compare.py` compares one machine with Ceph, SeaweedFS and MooseFS. Only [release 0.1.0](performance-0.1.0.md) has figures.

## Targets that 0.2.0 missed

- **On [100 separate servers](#separate-machines), repair exceeded both its time bound and its 25% link cap in all three runs.** No measured load was sustained there.
- On [oversubscribed uplinks](#oversubscribed-uplinks), the goal of 305 MB/s was not sustained. One repair at that load used **25.4%** of a link, and one wait exceeded the limit of 2 s.
- With 1 MiB chunks on 400 Mbit/s uplinks, [one repair](repair-handover.md) missed its bound by 0.14 s. On servers that lacked CPU, 0.1.0 took up to 1.27 times the bound.
- 64 KiB appends beside 32 writers had a p99 of 718 ms (0ed78be, one run); the limit is 500.
- [Streams](#streams-on-one-disk) missed the goal of 85% of a disk, and two writers the minimum of 75%.
- 200 uploads abandoned 2 of 800 chunks without a fault.
- On [untuned hardware](untuned-hardware.md) (450b585), 16 readers on flash were 17–19% slower than with 0.1.0, and the main job had a p99 over 1 s from 30 ms away.
- On one machine, reads of 0.1.0 were [slower than those of SeaweedFS's blob store](performance-0.1.0.md).

## The main job with committed stripes on 339857cd

[These runs](bugs/planned-repair-takes-the-disk-time-of-clients.md#real-processes) alternate 0.4.0 and 339857cd on 32 cores, with the seeds N and N + 3 side by side. Each cell has 0.4.0 first.

| 540 MB/s offered during repair | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 | Seed 6 |
|---|---|---|---|---|---|---|
| CPU wait, s | 12; 12 | 22; 62 | 255; 107 | 12; 12 | 22; 62 | 255; 107 |
| p99, ms | 938; 849 | 973; **1,157** | 908; 836 | 912; 868 | 852; 875 | 965; 860 |
| Longest wait, s | 1.47; 1.57 | **2.25**; **2.90** | **2.02**; 1.66 | 1.91; 1.60 | 1.61; 1.91 | 1.84; 1.55 |
| Refused requests | 0; 0 | 0; **72** | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Repair time / bound, s | 100/106; 102/105 | 105/107; 104/109 | 105/105; 100/105 | **112/109**; 101/107 | **111/110**; 99/105 | 98/102; 98/103 |

0.4.0 met every limit in two runs of six, and 339857cd in five. Its one miss is worse for the clients than any of 0.4.0. Its chunkservers used 7.7 to 10.1 s of CPU for each GiB, against 7.6 to 8.5 s.

## Dense servers with 0.4.0

[The runs](main-job-scenarios.md#dense-servers-and-overload) of `--scenario dense` (849c01a0) alternated with Ceph's, which had no rack loss. The CPU wait was 5 to 61 s, and 3 to 128 s for Ceph.

| Dense servers, MB/s | rackfs | Ceph | Target |
|---|---|---|---|
| 32 writers | 1,726 (1,686–1,753) | 1,130 (1,051–1,137) | 1,650 |
| 64 readers, until the last has ended | 4,276 (**3,801**–4,405) | 4,197 (3,828–4,761) | 4,200 |
| 64 readers, steady rate | 5,406 (5,396–5,555) | 4,411 (3,817–5,334) | |
| Main job during a repair, 1,900 offered | 1,898 (1,881–1,903), at a p99 of 488 (483–494) ms | | 1,900 offered |

That main job had no refusal. Its repairs took 74 to 78 s of a bound of 85, and 23.4% of the busiest link.
