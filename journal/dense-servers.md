# Dense servers

## Problem

On five servers with twelve disks and 10 Gbit/s each, 32 writers reached 1,230 MB/s of the links' 1,990, while the disks were under 60% busy.
The default memory of 512 MiB granted 16 write bursts to twelve disks. TLS and checksums took most of the CPU time.

## Gain of each step

`run.py --servers-per-rack 1 --disks-per-server 12 --link-mbit 10000 --file-mib 768`, one run each on a busy 32-core Xeon, so the rates are only indicative.
CPU time is from 4 s of `perf record -a`, in seconds for each GiB at the mean rate of the run, and so is approximate. It includes the kernel's emulation of the links.

| Cumulative change | MB/s | Disks busy | Event loops | Other threads of the servers | Clients | Disk emulator |
|---|---|---|---|---|---|---|
| None | 1,047 | 52% | 3.9 | 6.9 | 2.0 | 3.1 |
| [TLS records on ipsec-mb](tls-records.md) | 1,189 | 57% | 2.7 | 4.4 | 1.4 | 2.9 |
| 2,384 MiB of memory, and checksums on threads | 1,437 | 67% | 1.7 | 6.3 | 1.9 | 3.0 |
