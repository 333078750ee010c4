# The seeks of the main job, and why it stays below 600 MB/s

## Problem

The goal is 600 MB/s during a rack repair, and release 0.4.0 sustained 540. No published run had committed a stripe. [The first fixes](cost-of-the-first-fixes.md) after it had raised the p99 and the CPU time, for an unknown reason.

One server reads a stripe twice, which takes 20 minutes with full chunks. `run.py --encoded-mib 1024` therefore first stores 128 files of 8 MiB, and waits for their stripes. All settings keep their defaults.
The 32 files that the load uses still have only pending stripes at the fault. Lost parity is repaired, but does not extend the bound.

## The cost of the first fixes

Both suspects were wrong. Retries without a token need a refusal, and those runs had none. The path lookup of a sync runs ten times a second on a server.
Without a fault, the chunkservers of 0.4.0 and of f5f5cfd1 used 5.39 and 5.46 CPU s/GiB, and their profiles were alike (one concurrent run on a busy machine).

The cause is [N82](bugs/0.4.0-N82-repair-beyond-the-plan.md), whose plan covers twelve copy times instead of six. These repairs need about eight.

- **CPU time.** A plan runs all copies at once, at about 3 MB/s each. A fetch covers 25 ms, so it has 64 KiB instead of up to 512 KiB (calculated). With chunks of 32 MiB and almost no clients, the chunkservers used 13.8 s instead of 10.2 s
  for 1.2 and 1.3 GB (one concurrent run). That is 3 s for each repaired GB, or 0.7 s for each GiB of the main job, as had been measured.
- **Latency.** A plan has no idle rounds. It copies at 147 to 159 MB/s instead of 126 to 141, and so takes two more points of the disks' time.

The plan stays: 0.4.0 missed its bound in two of the six runs of series 1 and 2. Larger fetches would lose more of each one-second window, and 4% of a core on each server limits nothing.

## Where the time goes

The share of the 12 disks' time from the end of the dead timeout to the end of the repair, in percent. These are the medians of series 2, at 540 MB/s. The last column is calculated for 600 MB/s.

| Use | 0.4.0 | b936336f (two runs) | Least at 600 |
|---|---|---|---|
| Clients' bytes | 48.3 | 48.6 | 53.3 |
| Repair's bytes, headers and journal | 15.6 | 18.0 | 18.0 |
| Seeks of reads | 9.1 | 8.8 | 7.9 |
| Seeks of writes, with the journal's | 18.7 | 18.6 | 9.8 without the journal |
| Flushes | 1.1 | 1.1 | |
| Scrubbing | Paused | Paused | |
| Mean (least and most busy disk) | 93 (92–95) | 95 (94–96) | 89 |

The disks are balanced, and they are the limit. At 600 MB/s, one seek for each transfer leaves 11%. Journal commits take 5 to 8% (three to four a second, with two seeks and two flushes each), the stamp of the leader 1%, and transfers in
several parts 2%. That leaves 0 to 3% for random arrivals. At 590 MB/s the p99 was 1.34 to 1.47 s, with 1 to 2% refusals. A point of the disks' time is worth about 9 MB/s.
Only a [journal on flash](file-system-journal.md), or a slower repair, would free enough.

A temporary trace at 580 MB/s on a busy machine divided the time of an append. The tail arose in 12 s during which even the fastest tenth of the appends took 0.7 s, so no single disk caused it.

| Stage, ms | Median | p99 |
|---|---|---|
| Admission and credit | 10 | About 50 |
| On each replica: receiving the frames | 104 | 370 |
| Waiting for the write to start | 108 | 779 |
| Waiting for the round of syncs | 122 | 298 |
| The sync, with the drive's cache | 202 | 420 |
| The slowest of three replicas | 773 | 2,019 |
| Commit on the masters | 1 | 13 |

## Options

A trace of the emulated disks showed three needless seeks. The four pieces of a read left gaps at the record headers, so a piece that reached the device late had its own seek. Transfers crossed the ends of preallocations of 64 MiB.
And repair's transfers were divided at the limit of their one-second window.

Each change was **simulated** by itself, in a queueing model (not kept) around the real `DiskScheduler` and the emulator's disk. The first two are inputs of the model, with rates estimated from the trace.
Figures are means of six seeds at 590 MB/s. The model's p99 is 150 to 600 ms too low.

| Change | Seeks of a disk each second | p99, ms | Kept |
|---|---|---|---|
| None | 34.0 | 932 | |
| A bulk read includes the header before it | 32.8 | 848 | Yes |
| Preallocations grow with the file, up to the chunk's capacity | 33.7 | 900 | Yes |
| A sync waits in the scheduler while the drive stores its cache | 32.9 | 923 | During a repair |
| Repair waits briefly instead of dividing a transfer | 33.8 | 934 | No |
| All four | 30.6 | 816 | |

| Rejected, with an even repair | p99, ms |
|---|---|
| None | 943 |
| An append chooses among two or three open chunks by their disks' waits | 958; 956 |
| Among three, and the waits include the writes that are being received | 913 |
| A sync waits for at most 20 or 60 seek times instead of 40 | 2,072; 983 |
| A write leads by 0, 16 or 64 seek times instead of 32 | 969; 964; 1,005 |
| No stamp each second, which would weaken the detection of a rollback | 884 |

I first dropped the wait of a sync, because the model gave it 9 ms, and it delays appends on a disk that is faster than `disk.bandwidth`. That was wrong: without it, series 2 had almost no fewer seeks of writes than 0.4.0.
It now applies only during a repair. I had also expected hot disks to cause the tail.

## Measurements

The commits alternated on an idle 32-core machine (virtual, AMD EPYC), with the seeds 1, 2 and 3. No run was discarded. Cells list the seeds, and bold figures miss a limit.

**Series 1** had `--file-mib 512` and no committed stripe. Two clusters shared the machine: the first two columns, and the last two. The trial was 5d58dd83 with all four changes, each behind a switch.

| | 0.4.0 at 540 | Trial, switched off, at 540 | Trial at 540 | Trial at 590 |
|---|---|---|---|---|
| p99, ms | 931, 824, 915 | **1,190**, 888, **1,042** | 896, 850, 937 | **1,466**, **1,338**, **1,450** |
| Refused | 0 | **28**, 0, 0 | 0 | **324**, **159**, **186** |
| Longest wait, s | 1.5, 1.5, 1.9 | **3.1**, 1.9, **2.5** | 1.5, 1.6, 1.8 | **3.9**, **3.3**, **4.3** |
| Repair / bound, s | **103/100**, 96/102, 100/104 | 84/98, 87/99, 89/101 | 85/97, 90/102, 87/100 | 91/104, 92/104, 90/104 |
| MiB per seek | 2.49, 2.51, 2.51 | 2.58, 2.55, 2.54 | 2.81, 2.82, 2.80 | 2.87, 2.90, 2.90 |
| Chunkservers' CPU s/GiB | 7.7, 7.1, 7.2 | 8.8, 8.3, 8.2 | 8.0, 8.6, 9.5 | 8.2, 8.7, 9.6 |
| CPU wait, s | 21, 12, 1 | The same | 12, 35, 37 | The same |

**Series 2** ran topology A (`--encoded-mib 1024 --file-mib 448 --degraded 540`) beside B (`--file-mib 256 --degraded 260`). b936336f has the first two changes, and admits requests by bytes.
Its third run of A failed in the harness, because B relinked the load program.

| | A: 0.4.0 | A: b936336f | B: 0.4.0 | B: b936336f |
|---|---|---|---|---|
| Stripes before the fault | 3, 3, 4 | 4, 4 | | |
| Goodput, MB/s | 542, 550, 539 | 541, 550 | 257, 258, 261 | 258, 258, 261 |
| p99, ms | 829, 929, 824 | 941, **1,048** | 691, 690, 725 | 608, 613, 620 |
| Refused | 0 | **5**, **45** | 0 | 0 |
| Longest wait, s | 1.6, 1.9, 1.6 | **2.1**, **2.8** | 1.4, 1.4, 1.4 | 1.2, 1.2, 1.1 |
| Repair / bound, s | 95/98, **100/99**, 98/100 | 89/98, 90/102 | 74/82, 74/81, 75/82 | 76/82, 77/83, 77/84 |
| Peak link share, % | 24.0, 24.0, 24.0 | 24.0, 23.9 | 24.1, 24.0, 24.0 | 24.9, 24.0, 24.0 |
| MiB per seek | 2.51, 2.56, 2.52 | 2.58, 2.67 | 2.04, 2.05, 2.02 | 2.06, 2.07, 2.03 |
| CPU wait, s | 2, 3, 1 | 4, 4, 1 | The same | The same |

**Series 3** ran one cluster at 540 MB/s with `--file-mib 256`, whose short repair favors both commits. To save time, only 6b439740 had `--encoded-mib 1024`. It has the three kept changes, and tolerates longer queues before a refusal.
**The host was contended in the last three runs**, so this series neither shows nor refutes that 6b439740 sustains the load.

| | 0.4.0 | 6b439740 |
|---|---|---|
| CPU wait, s | 1, 1, **848** | 1, **962**, **500** |
| Stripes before the fault | 0 | 3, 3, 3 |
| Goodput, MB/s | 535, 535, 513 | 542, 502, 543 |
| p99 of admitted requests, ms | 807, 777, **2,245** | 876, **2,007**, **1,268** |
| Refused | 0, 0, **485** | 0, **807**, **1** |
| Longest wait, s | 1.4, 1.6, **5.2** | 1.5, **4.0**, **2.3** |
| Repair / bound, s | 62/67, 61/67, **81/67** | 62/72, 70/70, 70/72 |
| Peak link share, % | 24.1, 24.0, 23.9 | 23.6, 21.0, 23.9 |
| Disks busy while copying, % | 92, 91, 80 | 93, 79, 91 |

Not measured: the published files of 1,024 MiB, loads between 540 and 590 MB/s, the fault-free load, and each change by itself on real processes.

**Series 4** is of 5d754c0e, with `--encoded-mib 1024 --file-mib 512` for both commits, beside topology B at 260 MB/s with files of 256 MiB. **Seed 2 failed on an idle host**, so the requirement is missed.
The faster repair and the earlier refusals are the suspects; neither was isolated.

| | 0.4.0 | 5d754c0e |
|---|---|---|
| CPU wait, s | 2, 2, **423** | 2, 2, 78 |
| Stripes before the fault | 4, 3, 3 | 4, 3, 4 |
| p99 of admitted requests, ms | 897, 874, 882 | 932, **1,127**, 883 |
| Refused | 0, 0, 0 | 0, **68** of 12,724, 0 |
| Longest wait, s | 1.6, 1.6, **2.03** | 1.6, **2.8**, 1.7 |
| Repair / bound, s | 97/103, 103/103, 108/108 | 94/104, 92/103, 91/101 |
| Chunkservers' CPU, s/GiB | 7.4, 6.9, 8.2 | 8.3, 7.9, 7.9 |
| Topology B: p99, ms | 697, 622, 690 | 587, 637, 652 |
