# Baseline

The tag `baseline` is commit a0eda10d4bf2, the first on which the main job was measured. No speed work precedes it.

Hardware: an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB of memory and one virtio disk (ext4 without a
journal, cached by its host). fio with direct I/O wrote 1,769 to 2,110 MB/s and read 2,031 to 2,427 MB/s.

## Main job

Five racks of two chunkservers on that one disk, loopback, 256 MiB chunks, a dead timeout of 2 s. One trial for each rate:

    bench/degraded_goodput.py --trials 1 --rate RATE --minimum-seconds 4 --set disk.bandwidth=400MB/s \
        --set network.host_bandwidth=25Gbit --set network.rack_bandwidth=50Gbit

| Offered MB/s | Case | Goodput MB/s | p99 ms | Longest stall ms | Repair s | CPU s/GiB |
|---|---|---|---|---|---|---|
| 800 | Fault-free | 783 | 90 | 122 | | 2.29 |
| 800 | Rack killed | 784 | 74 | 115 | 4.43 | 2.35 |
| 1,100 | Fault-free | 1,088 | 144 | 195 | | 2.25 |
| 1,100 | Rack killed | **1,095** | 197 | 364 | 5.32 | 2.41 |
| 1,400 | Fault-free | **1,386** | 606 | 860 | | 2.34 |
| 1,400 | Rack killed | Not sustained: refused as overloaded | | | | |

The degraded goodput is between 1,095 and 1,400 MB/s. A user byte costs the disk 0.7 + 3 x 0.3 = 1.6 bytes, so 2.2 GB/s
allows about 1,375 MB/s. The p99 of 2 s that 800 MB/s showed on a shared machine does not occur on an idle one.

## One stream

`client_benchmark CONFIG 2GiB`, three racks, three runs:

| | Write MB/s | Read MB/s | 64 KiB append p50 ms | p99 ms |
|---|---|---|---|---|
| Disk | 226, 755, 506 | 1,865, 2,225, 2,152 | 2.36, 2.22, 1.95 | 4.06, 2.92, 2.80 |
| tmpfs | 1,062, 1,759, 1,634 | 2,233, 2,717, 2,784 | 1.80, 1.27, 1.28 | 2.90, 1.77, 1.73 |

## Mistake

The first attempt used the default bandwidth settings and three trials from 1,000 MB/s. It did not finish in 110 s in any of
three runs, and had written 25 GB each time. The defaults describe a 150 MB/s disk, so repair was capped far below the load.

## On spinning disks

Release builds alternated on an idle virtual machine with eight cores, with seeds 1 to 3: 15 emulated servers in topology A, with
TLS and effectively without scrubbing. The baseline has no `init` and no shared library, so 0.1.0 wrote its configuration, without
`http_address`, and the load program was linked statically. No request failed. Latencies are in ms.

    bench/main_job/run.py CHECKOUT --step-seconds 20 --file-mib 512 --fault-free 300 --degraded 150 --set scrub.period=7d

For 450b585, the setting was `scrub.min_rate=1B/s`.

| Measure | a0eda10 | 0.1.0 | 450b585 |
|---|---|---|---|
| Storing 32 files, MB/s | 268, 270, 273 | 290, 275, 253 | 357, 362, 354 |
| Fault-free p99 at 300 MB/s | 874, 1060, 896 | 537, 601, 596 | 266, 311, 293 |
| Degraded p99 at 150 MB/s | 981, 800, 808 | 906, 889, 846 | 336, 352, 334 |
| Longest wait | 3013, 3848, 3588 | 1344, 1204, 1261 | 962, 955, 1030 |
| Repair time, % of the bound | 83, 79, 84 | 81, 85, 81 | 89, 89, 89 |
| Repair's peak on a link, % | 24.4, 24.3, 24.5 | 24.2, 24.4, 24.1 | 24.1, 24.0, 24.0 |
