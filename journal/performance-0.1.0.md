# Performance runs of 0.1.0

These are the single runs behind `docs/performance.md`, with the targets that the project had set and the comparison with the
baseline, commit a0eda10. They describe release 0.1.0.

## Method

    sudo bench/peers/install.sh
    sudo bench/peers/compare.py --pause-seconds 5
    sudo bench/peers/compare.py --directory /dev/shm --workloads single parallel
    sudo bench/peers/compare.py --rack-loss

The script starts each system in turn in a loopback-only network namespace, with six storage servers in three racks on one
device. One load generator, that of `rackfs bench stream`, drives all of them and
verifies every byte. Every write is synced three times before it is acknowledged; SeaweedFS and MooseFS need `chattr +S`
for that, and do not sync their namespace. rackfs runs with authentication, checksums and scrubbing, and without TLS.
Every rackfs stat and read includes a quorum check of the masters, and every write a Paxos commit. No peer does either.

The peers are Ceph 16.2 (RADOS, 4 MiB objects), SeaweedFS (its filer, and 4 MiB blobs without a namespace) and MooseFS 3.
One "stream" of Ceph or of blobs has 16 objects in flight, and is verified on 16 threads. Reads start with the servers' page
cache evicted. All systems use Reno, which rackfs selects for connections within one host.

The hardware is an idle virtual machine with 32 AMD EPYC cores, 125 GiB and one virtio disk, at commit 23ff8e8. The roofline is
fio with direct I/O in the same round, divided by three for writes. **The disk's roofline is only an estimate:** the host caches
that disk, writes have slow periods, and rackfs and several peers exceed fio. A cell lists one value per round, and a ratio
compares medians. CPU time is that of the whole machine, load generator included. Bold results miss their target.

## Main job

Five racks of two chunkservers on the one disk, with 256 MiB chunks and a dead timeout of 2 s. A rack is killed under the load.

    bench/degraded_goodput.py --trials 1 --rate 1100 --minimum-seconds 4 --set disk.bandwidth=400MB/s \
        --set network.host_bandwidth=25Gbit --set network.rack_bandwidth=50Gbit

Commit 9201421 and commit a0eda10 ran alternately, three times each. A load is sustained if the p99 wait is under 1 s.
A dash is a run that was not sustained: it was refused as overloaded, or had not finished after 42 s.

| Offered | Case | p99, ms | Baseline | Longest wait, ms | Baseline | CPU s/GiB | Baseline |
|---|---|---|---|---|---|---|---|
| 1,100 MB/s | Fault-free | 98, 263, 194 | 1,161, 1,082, 1,509 | 136, 348, 234 | 1,700, 1,431, 2,567 | 2.07, 2.01, 1.99 | 2.31, 2.35, 2.39 |
| 1,100 MB/s | Rack killed | 92, 554, 455 | 963, -, - | 143, 948, 642 | 1,732, -, - | 2.10, 2.16, 2.23 | 2.42, -, - |
| 1,250 MB/s | Fault-free | 79, 453, 354 | 757, 2,645, 3,625 | 115, 630, 608 | 1,101, 3,448, 4,481 | 1.87, 2.04, 2.00 | 2.29, 2.32, 2.36 |
| 1,250 MB/s | Rack killed | 75, -, - | -, -, - | 136, -, - | | 1.87, -, - | |

The **degraded goodput is 1.1 GB/s** (1,098, 1,094 and 1,093 MB/s), with repair in 5.4 to 6.6 s. The disk limits it, and its speed
differs between machines: on [another one](baseline.md) the baseline sustained the same load with a p99 of 197 ms.

## Rack loss against Ceph

Four racks on the disk, and 16 closed-loop clients with 70% reads and 30% writes of 4 MiB files. Both systems start repair
2 s after the kill. Ceph acknowledges two copies meanwhile, and rackfs always three.

| From the kill to full redundancy | rackfs | Ceph | Ratio |
|---|---|---|---|
| Goodput, MB/s | 1,193, 1,532, 1,425 | 1,118, 1,053, 1,093 | **1.30x**; target 2x |
| Duration, s | 8.4, 6.3, 6.4 | 45.0, 43.9, 53.3 | 0.14x |
| p99, ms | 425, 203, 162 | 345, 414, 403 | 0.50x |
| Longest operation, ms | 1,062, 423, 203 | 1,536, 1,850, 1,329 | 0.28x |
| CPU s/GiB | 2.82, 2.04, 2.21 | 5.10, 4.97, 4.65 | 0.44x |

The roofline of this mix was 1,039, 1,108 and 997 MB/s, so the disk does not allow twice Ceph's goodput.

## Disk

The baseline is a build of commit a0eda10 to which the current `bench stream` was added, run in the same rounds. The
throughput target is twice the best peer, or 90% of the roofline where that is lower. The roofline was 430, 428 and 455 MB/s
for writes, and 1,897, 1,597 and 2,025 MB/s for reads.

| Measure | rackfs | Best peer | Against it | Target | Baseline | Against it |
|---|---|---|---|---|---|---|
| Write, 1 stream, MB/s | 671, 720, 685 | Blobs: 534, 617, 523 | 1.28x | 159% of roofline | 491, 424, 374 | 1.62x |
| Write, 16 streams | 791, 770, 715 | Ceph: 402, 725, 653 | 1.18x | 179% of roofline | 711, 548, 471 | 1.41x |
| Read, 1 stream | 2,011, 2,613, 2,580 | Blobs: 2,364, 3,253, 3,058 | 0.84x | 136% of roofline | 1,738, 1,681, 1,495 | 1.53x |
| Read, 16 streams | 3,241, 3,107, 3,075 | Blobs: 2,388, 3,397, 3,322 | 0.94x | 164% of roofline | 1,947, 1,995, 1,898 | 1.60x |
| Write CPU s/GiB, 1 stream | 3.44, 3.15, 2.75 | Ceph: 10.28, 9.50, 10.34 | 0.31x | 0.33x | 3.93, 3.94, 3.83 | 0.80x |
| Write CPU s/GiB, 16 streams | 3.95, 3.72, 3.35 | Ceph: 10.49, 9.11, 9.98 | **0.37x** | 0.33x | 5.69, 4.68, 5.51 | 0.68x |
| Read CPU s/GiB, 1 stream | 1.58, 1.43, 1.30 | Blobs: 1.88, 1.42, 1.74 | **0.82x** | 0.5x | 1.38, 1.23, 1.37 | 1.04x |
| Read CPU s/GiB, 16 streams | 1.47, 1.52, 1.32 | Blobs: 2.05, 1.76, 1.84 | **0.80x** | 0.5x | 1.44, 1.35, 1.60 | 1.02x |
| 64 KiB append p50, ms | 1.72, 1.69, 1.55 | Ceph: 3.48, 2.42, 2.61 | **0.65x** | 0.5x | 2.27, 2.06, 2.62 | 0.74x |
| 64 KiB append p99, ms | 3.38, 3.34, 3.57 | MooseFS: 3.40, 4.05, 3.90 | **0.87x** | 0.5x | 3.04, 3.17, 3.68 | 1.07x |
| 4 KiB range read p50, ms | 0.56, 0.52, 0.57 | Blobs: 0.58, 0.40, 0.47 | 1.19x | | 0.80, 0.73, 0.91 | 0.70x |
| 4 KiB files written per s, 32 clients | 5,400, 4,995, 5,290 | Ceph: 5,223, 5,938, 5,301 | 1.00x | | 4,514, 3,987, 3,860 | 1.33x |
| 4 KiB files read per s | 36,059, 34,332, 28,666 | Blobs: 49,187, 55,561, 56,118 | 0.62x | | 18,333, 18,900, 17,020 | 1.87x |
| Creates per s | 20,582, 22,262, 20,192 | Filer: 20,606, 20,994, 20,488 | **1.00x** | 2x | 11,190, 13,084, 14,893 | 1.57x |
| Stats per s | 110,752, 104,735, 92,128 | Filer: 96,725, 85,999, 88,357 | **1.19x** | 2x | 31,527, 33,392, 29,965 | 3.32x |

Ceph, the only peer whose creates are durable, made 6,948, 7,738 and 6,731 a second, so rackfs has 2.96 times its rate.

One Paxos commit, measured as a create by `rackfs bench metadata --clients 1`, takes 0.60, 0.63 and 0.64 ms, or 37% of an append.
One linearizable stat takes 0.04 to 0.05 ms.

## tmpfs

| MB/s | rackfs | Ceph | SeaweedFS blobs | Roofline | Against best peer; roofline |
|---|---|---|---|---|---|
| Write, 1 stream | 1,474, 1,840, 1,783 | 563, 915, 900 | 1,412, 1,416, 1,355 | 6,041, 5,820, 6,279 | **1.26x**; 30% |
| Write, 16 streams | 1,945, 2,106, 1,941 | 933, 1,215, 1,215 | 1,850, 1,655, 1,776 | The same | **1.10x**; 32% |
| Read, 1 stream | 4,356, 4,649, 4,865 | 1,839, 2,826, 3,310 | 9,453, 8,008, 9,310 | 17,748, 16,647, 17,675 | **0.50x**; 26% |
| Read, 16 streams | 5,845, 6,304, 6,766 | 2,339, 3,819, 2,946 | 10,060, 9,205, 10,402 | The same | **0.63x**; 36% |

The chunkservers spend half of their time in tmpfs, mostly managing its pages, and a quarter in sockets. A read copies each byte
three times, where fio copies it once, and one stream ends in one application thread. [The journal](speed-limits.md)
names the limit of every missed row.

## Gateways

The same rounds as the disk table. The target is twice the peer, or 90% of the roofline where that is lower.

| Measure | `rackfs s3` | SeaweedFS filer | Ratio | `rackfs mount` | MooseFS | Ratio |
|---|---|---|---|---|---|---|
| Write, 1 stream, MB/s | 603, 646, 636 | 237, 256, 250 | 2.54x | 610, 703, 661 | 109, 143, 121 | 5.46x |
| Write, 16 streams | 689, 711, 730 | 492, 559, 463 | 1.45x; 165% of roofline | 811, 737, 718 | 111, 111, 119 | 6.64x |
| Read, 1 stream | 2,019, 2,435, 2,475 | 513, 678, 589 | 4.13x | 1,724, 1,781, 1,501 | 1,013, 947, 978 | 1.76x; 91% of roofline |
| Read, 16 streams | 2,689, 3,328, 2,506 | 2,104, 2,585, 2,270 | 1.18x; 142% of roofline | 2,808, 3,029, 2,934 | 2,534, 2,146, 2,353 | 1.25x; 155% of roofline |
| 64 KiB append p50, ms | | 6.21, 6.33, 5.83 | | 1.73, 1.66, 1.74 | 2.46, 2.88, 2.90 | **0.60x** |
| 4 KiB range read p50, ms | 1.13, 0.63, 0.70 | 1.12, 1.08, 1.13 | **0.63x** | 0.51, 0.55, 0.48 | 0.51, 0.51, 0.44 | **1.00x** |
| 4 KiB files written per s | 5,050, 6,252, 5,178 | 1,666, 1,645, 1,632 | 3.15x | 4,138, 3,831, 3,971 | 1,599, 1,627, 1,292 | 2.48x |
| 4 KiB files read per s | 21,180, 28,589, 26,273 | 25,389, 24,259, 23,636 | **1.08x** | 20,340, 19,652, 20,768 | 18,246, 18,198, 14,950 | **1.12x** |
| Creates per s | 15,398, 17,087, 15,215 | 20,606, 20,994, 20,488 | **0.75x** | 15,939, 17,396, 15,918 | 19,033, 17,920, 15,067 | **0.89x** |
| Stats per s | 55,869, 63,869, 61,885 | 96,725, 85,999, 88,357 | **0.70x** | 34,743, 38,285, 32,892 | 40,547, 39,013, 32,244 | **0.89x** |

Twice the peer exceeds the library's own rate for creates, and for S3 stats and small reads. On the mount, a stat or a small read
needs three queries in sequence, unless `--metadata-cache` is set. One S3 upload is limited by its MD5 ETag.

## Chunk size, command line, TLS and memory

    bench/tradeoffs.py settings commands [--directory /dev/shm]

Three rounds with 2 GiB, each on a new cluster of three racks. The reference is the library with 256 MiB chunks and without TLS.

| MB/s | Disk | Ratio | tmpfs | Ratio | Target |
|---|---|---|---|---|---|
| Reference: write, 1 stream | 1,061, 727, 640 | | 1,890, 1,992, 1,548 | | |
| Write, 16 streams | 851, 721, 607 | | 2,105, 1,912, 2,155 | | |
| Read, 1 stream | 2,992, 2,623, 2,493 | | 5,783, 5,623, 4,345 | | |
| Read, 16 streams | 2,424, 3,099, 2,487 | | 6,546, 6,270, 6,727 | | |
| 1 MiB chunks: write, 1 stream | 784, 692, 539 | 95% | 1,937, 1,532, 1,606 | 85% | 80% |
| Write, 16 streams | 543, 568, 531 | **75%** | 1,389, 1,260, 1,284 | **61%** | 80% |
| Read, 1 stream | 2,323, 2,381, 2,181 | 89% | 5,410, 4,103, 3,949 | **73%** | 80% |
| Read, 16 streams | 3,097, 2,775, 2,839 | 114% | 7,549, 6,662, 6,899 | 105% | 80% |
| `put` | 844, 742, 643 | 102% | 1,766, 1,723, 1,879 | 93% | 90% |
| `cat` to `/dev/null` | 2,638, 3,079, 2,227 | 101% | 5,263, 4,414, 5,257 | 93% | |
| `get` to the same device | 702, 1,437, 1,052 | **40%** | 1,733, 1,606, 1,855 | **31%** | 90% |
| `dd conv=fsync` to that device | 1,847, 1,414, 1,155 | | 1,831, 1,799, 1,938 | | |
| TLS: write, 1 stream | 602, 567, 648 | 83% | 907, 771, 1,158 | 48% | |
| TLS: read, 1 stream | 1,998, 1,794, 2,008 | 76% | 3,197, 2,803, 2,884 | 51% | |

`get` is limited by its destination: it reaches 74% of `dd` on the disk, which also serves its reads, and 95% on tmpfs. On tmpfs,
TLS adds 3.8 CPU s/GiB to writes, 1.4 to reads, and 0.4 ms to an append. `put` peaks at 155 MiB of memory, and `get` at 120 MiB.

With `rackfs bench stream --workload parallel --streams 1000 --size 2GiB`, the largest of six chunkservers peaks at 109, 110 and
113 MiB, against a limit of 256 MiB.

| Single run | Result |
|---|---|
| `bench/tradeoffs.py tree`: 100,000 files of 4 KiB, disk | `put -r` 12,775 files per s, `get -r` 6,940; a local `cp -r` with one sync 14,053 |
| `bench/tradeoffs.py large`: one file of 100 GB through pipes | Verified, in 52 MiB (`put`) and 69 MiB (`get`) of memory. The data is compressible and on zram, so its rates say nothing about rackfs |

## Spinning disks

    cmake --build --preset release --target spinning_disk_benchmark
    build/release/spinning_disk_benchmark 50 SEED [TEAM_COUNT]

These figures are **simulated**: 50 streams of 64 MiB per disk, 150 MB/s, and an 8 ms seek for each discontiguous access and
each sync, with the default memory limit. A run needs 10 GB of memory. The target is 70% of the sequential rate, and bold
values miss it.

| Teams | Seeds | Write, % | Read, % |
|---|---|---|---|
| 1 | 1, 2, 3 | **66**, 70, **68** | 70, 71, 71 |
| 10 | 1, 2 | 70, **69** | **69**, **69** |
| 50 | 1 | 70 | **69** |

A congested disk paces its write streams, so one stream can pause for up to 8 s between
bursts. The times include the start, in which all streams send at once and are not paced yet.

## Goodput on shaped links

These sections use the testbed: 12 racks of 6 chunkservers, 200 Mbit/s hosts, 400 Mbit/s uplinks,
FIFO queues, TLS, tmpfs, 4 MiB chunks and 1 MiB requests. The machine has 32 cores, and other work kept its load average at
50 to 190; the nodes and the clients ran at niceness -15. Three values are seeds 1, 2 and 3.

    bench/degraded_goodput.py --testbed --trials=1 --only=fault_free --rate=370 --seed=N
    bench/degraded_goodput.py --testbed --trials=1 --only=degraded --rate=260 --silent --seed=N

The roofline is the payload rate of the uplinks divided by 1.3, because a read byte leaves a rack once and an appended byte
twice. The degraded roofline counts 11 racks at 75%. A load is sustained if the p99 wait is under 1 s.

| Case | Roofline | Offered | Goodput (MB/s) | p99 (ms) | Sustained | Target |
|---|---|---|---|---|---|---|
| Fault-free | 441 MB/s | 370 MB/s (84%) | 365, 364, 370 | 632, 731, 683 | 3 of 3 | 80% |
| Silent rack loss | 303 MB/s | 260 MB/s (86%) | 259, 259, 253 | 691, 523, 842 | 3 of 3 | 80% |

Goodput includes the time to finish the last requests. Repair took 5.4 to 5.8 s of each 10 s run, 2 s of it the dead
timeout. The limit is the queueing of appends at the uplinks. Without `--trials=1`, the command searches for the highest rate.

## Latency under faults on shaped links

    bench/degraded_goodput.py --testbed --trials=1 --only=degraded --rate=100 --file-size=16MiB OPTIONS

| Fault | Options | Longest wait (ms) | Target |
|---|---|---|---|
| A rack is killed | | 458, 282, 253 | 500 |
| A rack goes silent | `--silent` | 776, 615, 605 | 1,000 |
| The leader's rack goes silent | `--silent --leader-rack` | 1,188, 1,110, 1,302 | 3,000 |
| A rack goes silent at 86% of the roofline | `--silent --rate=260 --file-size=32MiB` | **1,034**, 766, **2,047** | 1,000 |

The last row misses its target because of queueing: without a fault, the longest wait at 84% of the roofline is 1.0 to 1.1 s.

| Fault, with `--minimum-seconds=20` | Read p99 (ms) | Append p99 (ms) | Within 2x of healthy |
|---|---|---|---|
| None | 101, 105, 99 | 214, 190, 204 | |
| `--slow=disk`: 1.5 MB/s | 106, 98, 107 | 214, 217, 216 | Yes |
| `--slow=link`: 2 Mbit/s | 109, 99, 102 | 196, 240, 185 | Yes |

The first appends through a slow link still wait for a stall timeout, so the longest wait in that row is 0.6 to 2.0 s.

## Repair on shaped links

    /usr/bin/python3 -m pytest tests/testbed -rA

Hosts have 50 Mbit/s, uplinks 100 Mbit/s and chunks 1 MiB. A rack with about 100 MB loses power, and the dead timeout is
3 s. Queues are FIFO and clients offer twice the roofline, unless stated. The peak is repair's highest share of any link in
any second. Under that load, the uplinks are 84 to 92% busy. The machine was shared with other work.

| Case | Runs | Repair time / bound | Peak (cap 25%) |
|---|---|---|---|
| FIFO queue | 4 | 0.87 to 0.94 | 23.7 to 24.0% |
| A second queue for AF11 | 1 | 0.87 | 24.3% |
| The leader is killed during the repair; no allowance for the failover | 4 | 0.91 to 1.00 | 23.8 to 24.5% |
| The rack returns during the repair; half the roofline and data | 1 | | 23.7% |
| No client load, half the data | 1 | 0.95 | 23.8% |
| No client load, six racks, six chunks for each copyset | 1 | 0.93 | 24.3% |
| Four times the rates and data | 1 | **1.02** | 23.2% |
| Pacing disabled | 1 | 0.66 | 55% |

Each task leaves its share of the links idle for a round trip. At four times the rates, a task of one 1 MiB chunk lasts only
0.19 s, and the bound is missed. At the default chunk size a task lasts seconds. `repair_benchmark` measures the margin in
simulated time. The bound also needs CPU: when other
processes had priority over the nodes, repair took up to 1.27 times the bound, and still kept the cap.

## Overload

    rackfs bench overload stat|update|read|write [--duration 6s] [--clients 16] [--reference-config FILE] --json

This creates two teams, which remain afterwards, so use a test cluster. It measures the capacity in a closed loop, and then
offers open-loop load through the client library, timing each operation from its scheduled arrival.

| Phase | Length | Flooding team | Steady team, with 2 clients |
|---|---|---|---|
| `before` | 1.5 s | 0.1 times the capacity | 0.3 |
| `overload` | 6 s | 10, from 2 clients or one for each 100,000 operations/s | 0.3 |
| `contention` | 4 s | 10, from 16 clients | 1 |
| `recovery`, `after` | 5 s, 1.5 s | 0.1 | 0.3 |

The speed of a shared core can halve within seconds. `--reference-config` therefore names an equal cluster, which a closed loop
with as many clients saturates meanwhile, with 200 ms of work and at least 2,048 metadata operations pending. Its throughput is
the capacity of each phase, and the offered load follows its throughput of the last second.

`test_overload.py` confines three masters together to 10% (`stat`) or 30% (`update`) of one core, beside three reference
masters, and the load generator to the other cores. It uses the core with the fewest device interrupts, unequal quota periods and
`--duration 9s`, which lengthens every phase but `recovery`. For `read` and `write`, of 256 KiB, it limits each of three chunkservers to
40 MiB/s and 64 MiB of memory. A third team runs `put` and `cat` meanwhile, which must succeed. Both floods must have goodput
above 90%, refusals within 50 ms at p99 and no operation longer than 8 s. The steady team must lose at most 1% in `overload`
and get at least 35% of the goodput in `contention`.

These are the ranges of one series of consecutive runs, failures included, on 10 reserved cores of a shared 32-core AMD EPYC
virtual machine whose other cores were in use. One test ran at a time.

| Operation | Passed | Capacity | Goodput in `overload` | In `contention` | Steady team's share | Refusals, p99 | Slowest success | Growth of a server's peak memory |
|---|---|---|---|---|---|---|---|---|
| `stat` | 18 of 20 | 38,000 to 112,000/s | 88 to 103% | 92 to 119% | 46 to 49% | 6 ms or less | 1.7 s | 2 MiB |
| `update` | 20 of 20 | 9,000 to 18,600/s | 104 to 109% | 97 to 102% | 48 to 50% | 8 ms or less | 5.6 s | 67 MiB |
| `read` | 10 of 10 | 471 to 483/s | 98 to 102% | 98 to 102% | 48 to 50% | 4 ms or less | 5.5 s | 22 MiB |
| `write` | 10 of 10 | 156 to 166/s | 95 to 102% | 93 to 101% | 48 to 51% | 5 ms or less | 6.5 s | 27 MiB |

- `stat` does not keep 90% reliably: it averages 95% in `overload`, with a standard deviation of 4 points.
- The capacity is the throughput at 200 ms of queueing. Against a reference with over 500 ms, `stat` reaches only 87 to 93%.
- Goodput above 100% means that the closed loop is not the most efficient load, so the check is weaker there: `stat` averages
  105% in `contention`, and `update` 107% in `overload`.
- Without the client's backlog limits, `update` fails with refusals after 66 s.
- `write` once fell to 64% in an earlier series, at a load average of 200. The cause is not known.

In `read` and `write` runs the load generator, with its 18 clients, peaked at
61 MiB. Nearly all refusals come from the library's backlog limits. A program that bypasses
the library gets only its team's share of the fair queues, but can still saturate a master's CPU with
requests that are refused.

## Metadata state machine

`metadata_benchmark [FILE_COUNT]` times the state machine alone, without Paxos or RPC. These are means from
one core of a 32-vCPU AMD EPYC virtual machine that was running other work (load average 40 to 90). Files
have 15 extents and belong to 3,000 teams; the chunk table is small.

| | 1 million files | 10 million files |
|---|---|---|
| Memory per file, with its extents | 605 bytes | 599 bytes |
| Stat by path, Zipf / uniform | 1.7 / 2.4 µs | 3.7 / 4.7 µs |
| Append commit, Zipf / uniform | 2.1 / 3.0 µs | 3.2 / 4.4 µs |
| State snapshot: capture, serialize, load | 0.6 ms, 1.3 s, 2.3 s | 5.7 ms, 22 s, 24 s |

| | 1 GiB file | 2 TiB, 256 MiB extents | 2 TiB, 1 MiB extents |
|---|---|---|---|
| Lookup at a random offset | 0.25 µs | 0.26 µs | 0.58 µs |
| Snapshot | 6 µs | 7 µs | 0.5 ms |

A directory of a million files lists at 0.4 ms per page. Its snapshot takes 977 commands of 1.4 ms, and its
purge, with the chunks, 5,194 commands of 1.2 ms (p99 5.9 ms). Concatenating 10,000 parts takes 7 to 11 ms.

## RPC

    build/release/rpc_benchmark --servers 8 --concurrency 32 --reply-bytes 1048576 --tls
    cmake --preset asan -DRACKFS_BUILD_FUZZERS=ON && cmake --build --preset asan --target frame_fuzzer

The table gives the range of three 0.5 s runs over loopback, with `chrt -r 1` on 16 cores of a heavily loaded AMD EPYC virtual
machine. There is one client loop and one server unless the arguments say otherwise. Payloads are random and cached.

| Arguments | Without TLS | With `--tls` |
|---|---|---|
| `--concurrency 1` | 49,000 to 59,000 calls/s | 10,000 to 36,000 calls/s |
| `--concurrency 256` | 570,000 to 940,000 calls/s | 420,000 to 1,050,000 calls/s |
| `--clients 8 --concurrency 4 --lanes 4` | 263,000 to 272,000 calls/s | 217,000 to 226,000 calls/s |
| `--concurrency 4 --reply-bytes 1048576` | 4.2 to 5.4 GB/s | 1.2 to 1.9 GB/s |
| `--servers 8 --concurrency 32 --reply-bytes 1048576` | 11.9 to 15.5 GB/s | 7.0 to 7.6 GB/s |
| `--servers 8 --concurrency 32 --request-bytes 1048576` | 10.6 to 11.2 GB/s | 4.9 to 5.2 GB/s |

`--reconnect` opens a connection for each call.
