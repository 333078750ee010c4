# The benchmark of the main job

## Problem

The headline figure of 0.1.0 came from ten seconds on a disk without seeks, with small files, no TLS
and almost no scrubbing. `bench/main_job` runs the job on emulated spinning disks and shaped links,
for any build of rackfs and for Ceph 16. This entry records Ceph's tuning, the baselines and the [final comparison](#final-comparison).

    bench/main_job/install.sh CHECKOUT
    bench/main_job/run.py CHECKOUT --step-seconds 20 --transfers 1:0 1:100 32:100 \
        --fault-free 200 300 400 500 --degraded 50 100 150 200
    bench/main_job/run.py ceph --degraded 300

## Tuning Ceph

Single runs in topology A, with files of 128 or 384 MiB, on a busy machine.

Requests stalled for 15 s after the power cut, and for 13 s after `osd out`. Our setup caused that:
about 300 of 513 placement groups were in the state `wait`, for the read leases of the killed OSDs.

| Change (cumulative), at 100 MB/s | p99 in ms | Longest wait after the cut; after `osd out` |
|---|---|---|
| `osd down` at the cut | 13,488 | 15.0 s; 13.5 s |
| With `--definitely-dead` | 1,525 | 3.1 s; 1.9 s |
| `paxos_propose_interval` 0.05 s, and rack-local reads | 685 | 5.1 s; 1.0 s |

The last two changes were not measured apart. Four later runs waited 1.9 to 2.6 s at the cut. The
immediate `osd down` favors Ceph, which otherwise has to detect the failure itself, as rackfs does.

| `osd_recovery_max_active_hdd`, at 300 MB/s | p99 in ms | Repair time; rackfs's bound |
|---|---|---|
| 3 (default, kept) | 903 | 82 s; 80 s |
| 1 | 704 | 121 s; 82 s |

## Baselines

The benchmark of commit 4c7b368 on an otherwise idle 32-core AMD EPYC: 15 servers, 32 files of
1,152 MiB. **One run each**, with steps of 20 s, so a p99 rests on 200 to 3,300 requests. In topology
B both systems ran at the same time, on separate emulated hardware.

Cells are offered MB/s: p99 in ms. Degraded steps start 25 s after the cut, so they omit its stall.

| Case (roofline in MB/s) | rackfs 0.1.0 | Ceph |
|---|---|---|
| A, fault-free (937) | **200: 706**; 300: 1,656; 400: 11,698; 500: 20,020 | 500: 676; **600: 820**; 650: 1,238; 700: 1,824 |
| A, degraded (646) | 50: 2,470; 100: 2,158; 150: 5,070; 200: 3,370 | 250: 900; **300: 929**; 350: 1,073; 400: 1,319 |
| B, fault-free (598) | **200: 871**; 250: 2,120; 300: 2,237 | 250: 762; **300: 922**; 350: 1,122 |
| B, degraded (359) | 50: 1,078; 100: 1,828; 150: 2,728 | **50: 909**; 100: 1,055; 150: 1,247 |

With 0.1.0, 15 requests failed at 400 MB/s and 32 at 500. No other request failed.

| MB/s | rackfs 0.1.0 | Ceph |
|---|---|---|
| A, one writer | 73 | 217 |
| A, one reader | 171 | 511 |
| A, 32 writers | 303 | 332, and 326 in a second run |
| A, 32 readers | 1,037 | 1,472 |
| B, 32 writers | 184 | 183 |
| A, repair during the steps | 169 to 184 | 153 to 216 |
| B, repair during the steps | 96 to 104 | 173 to 222 |

With a constant 300 MB/s through the whole repair in A, Ceph narrowly misses the limit: p99 1,044 ms,
longest wait 2.6 s. It repaired 23.5 GB in 191 s, where rackfs's bound is 189 s.

## After the rebuild of flow control

Topology A on an otherwise idle 32-core AMD EPYC, with steps of 15 s. Rates are in MB/s and latencies
in ms. Scrub is the rate on each disk: background reads minus writes, divided by the live disks.

One run of commit 885faa6 chose the loads. It had files of 1,152 MiB, stored at 382 MB/s, and
`scrub.period=1200s`.

| Offered | Goodput | p99: all, reads, appends | Longest wait | Mean disk busy | Scrub | Repair |
|---|---|---|---|---|---|---|
| 600, fault-free | 593 | 653, 268, 786 | 926 | 82% | 14.1 | |
| 700 | 662 | 1,162, 350, 1,593 | 1,854 | 92% | 16.7 | |
| 800; 4 requests refused | 735 | 2,354 | 3,278 | 98% | 18.1 | |
| 250, degraded | 238 | 653, 244, 864 | 877 | 77% | 20.1 | 172 |
| 300 | 291 | 1,125, 286, 1,237 | 1,791 | 85% | 21.2 | 181 |
| 350 | 333 | 1,053, 348, 1,232 | 1,388 | 90% | 22.1 | 179 |
| 400 | 383 | 2,163, 743, 2,384 | 2,903 | 98% | 21.8 | 177 |
| 450 | 417 | 2,476, 918, 2,924 | 3,273 | 99% | 21.8 | 170 |

That period scrubbed too little at first, so the comparison used 900 s. It alternated Ceph and commit
b1d7ce0 with `--step-seconds 15 --fault-free 600 650 --degraded 250` (Ceph without 650), and files of 1,024 MiB to shorten the
runs. Cells list the seeds 1, 2 and 3. No request failed.

| Measure | rackfs | Ceph |
|---|---|---|
| Storing the files | 367, 356, 380 | 306, 311, 325 |
| **Fault-free at 600**: goodput | 586, 598, 571 | 579, 589, 576 |
| p99 | 725, 1,077, 723 | 1,076, 1,294, 948 |
| Longest wait | 1,029, 1,886, 1,041 | 1,692, 2,419, 1,290 |
| Mean disk busy, % | 82, 83, 83 | 67, 69, 69 |
| Scrub | 15.4, 16.7, 17.2 | |
| **Fault-free at 650**: goodput | 622, 630, 646 | |
| p99 | 831, 764, 928 | |
| Longest wait | 1,340, 1,209, 1,588 | |
| Mean disk busy, % | 90, 89, 90 | |
| Scrub | 18.5, 18.0, 19.0 | |
| **Degraded at 250**: goodput | 251, 249, 249 | 248, 250, 249 |
| p99 | 707, 669, 665 | 805, 805, 849 |
| p99 of reads | 244, 245, 238 | 341, 339, 365 |
| p99 of appends | 1,177, 884, 941 | 998, 1,015, 985 |
| Longest wait | 2,524, 2,458, 2,684 | 2,430, 4,251, 1,394 |
| Longest wait from 25 s after the cut | 1,418, 1,175, 1,142 | 1,373, 1,740, 1,394 |
| Repaired GB | 24.5, 23.4, 25.4 | 22.5, 20.7, 22.1 |
| Repair time, s | 172, 166, 176 | 155, 159, 154 |
| rackfs's bound for those bytes, s | 196, 189, 202 | 182, 170, 179 |
| Mean disk busy, % | 77, 77, 77 | 64, 61, 63 |
| MiB per seek | 2.92, 2.92, 2.92 | 1.82, 1.83, 1.82 |
| CPU s/GiB | 20.1, 20.3, 19.4 | 17.7, 17.2, 17.6 |
| Scrub | 25.3, 25.3, 25.1 | |

Repair used at most 24% of any link in any second. Both systems sustained 250 MB/s during repair, and both missed the limit in single runs at 300. No load
in between was measured, so the ratio is about 1, against a minimum of 1.4 and a goal of 2.

The p99 comes from appends. Scrubbing did not yield to repair in these runs: it read 300 MB/s in total,
more than the clients' load, while the degraded roofline assumes none. A pass yields only while it has
slack, and this one is probably behind from the start (see below). A cluster whose scrub is on schedule
may therefore sustain more. That case, and topology B, were not part of these runs.

## Final comparison

Ceph and a release build of commit a6e1749 alternated without overlap on an otherwise idle 32-core AMD EPYC, in topology A. This build has
[group commit](group-commit.md), [write credits](write-credits.md) and [scrubbing that yields to repair](scrub-pacing.md).

    bench/main_job/run.py ceph --file-mib 1024 --step-seconds 30 --fault-free 550 600 --degraded 300 --seed SEED
    bench/main_job/run.py . --file-mib 1024 --step-seconds 30 --fault-free 750 800 --degraded 560 --seed SEED

Cells list the seeds 1, 2 and 3. Rates are in MB/s and latencies in ms, and bold values miss a limit. No request failed, and no scrub was overdue.

| Fault-free | rackfs at 750 | rackfs at 800 | Ceph at 550 | Ceph at 600 |
|---|---|---|---|---|
| Goodput | 725, 740, 755 | 798, 790, 783 | 532, 546, 553 | 603, 602, 588 |
| p99 | 716, 675, 754 | **1,164**, **2,297**, 885 | 869, 760, 868 | **1,478**, **1,265**, **1,052** |
| p99 of reads | 440, 416, 500 | 955, 1,521, 654 | 400, 353, 376 | 768, 641, 490 |
| p99 of appends | 804, 749, 840 | 1,341, 2,909, 1,024 | 1,220, 906, 1,018 | 1,866, 1,575, 1,186 |
| Longest wait | 1,232, 1,009, 1,038 | **2,322**, **4,390**, 1,286 | 1,788, 1,306, 1,409 | **2,858**, **2,376**, **2,480** |
| Mean disk busy, % | 93, 95, 96 | 98, 98, 98 | 63, 65, 64 | 75, 74, 71 |
| Scrub | 18.5, 20.3, 19.0 | 18.2, 19.0, 21.1 | | |
| CPU s/GiB | 14.7, 12.9, 12.5 | 14.5, 13.7, 12.2 | 12.5, 11.7, 12.0 | 11.6, 12.2, 12.5 |

| Degraded | rackfs at 560 | Ceph at 300 |
|---|---|---|
| Goodput | 558, 556, 561 | 298, 301, 300 |
| p99 | **1,040**, **1,007**, 968 | 950, 905, 954 |
| p99 of reads | 782, 738, 688 | 461, 404, 417 |
| p99 of appends | 1,222, 1,147, 1,116 | 1,142, 1,083, 1,165 |
| Longest wait | **2,517**, 1,625, 1,748 | **4,713**, **3,341**, **2,139** |
| Longest wait from 25 s after the cut | 2,517, 1,506, 1,557 | 1,618, 2,102, 1,578 |
| Repaired GB | 29.1, 29.0, 29.9 | 27.2, 27.7, 26.3 |
| Repair time, s | 210, 209, 213 | 200, **228**, 197 |
| rackfs's bound for those bytes, s | 227, 227, 233 | 214, 218, 208 |
| Peak repair share of a link, % | 24.5, 24.4, 24.4 | |
| Mean disk busy, % | 94, 94, 94 | 70, 68, 70 |
| MiB per seek | 2.85, 2.85, 2.89 | 1.83, 1.83, 1.83 |
| Scrub | 1.5, 1.2, 1.2 | |
| CPU s/GiB | 15.4, 15.9, 14.9 | 17.1, 15.8, 16.7 |

| Storing the 32 files | rackfs | Ceph |
|---|---|---|
| Goodput | 462, 454, 453 | 296, 319, 315 |
| Mean disk busy, % | 87, 86, 85 | 79, 86, 85 |
| Scrub | 10.5, 11.6, 10.3 | |
| CPU s/GiB | 21.2, 21.2, 20.0 | 27.5, 23.8, 22.8 |

The loads of 560 and 800 came from single runs that had kept a p99 of 1 s. Expecting them to hold was a wrong guess: each missed in two of
three runs. Ceph kept that p99 at 300 in all three, although an earlier run had missed it. Its only measured higher loads are the
single steps of the baselines, where 350 missed. During Ceph's first run, the virtual CPUs waited 57 s for the host, against 3 to 5 s in the others.

### A lower degraded load

The same commit then ran alone on another machine of that type. To shorten the runs, the files had 768 MiB, below the reference size of 1 GiB,
and no fault-free step came first. The repair therefore had about half the bytes. No request failed, and every limit held.

    bench/main_job/run.py . --file-mib 768 --degraded 520 --seed SEED

| Degraded | rackfs at 520 |
|---|---|
| Goodput | 517, 523, 521 |
| p99 | 868, 792, 839 |
| p99 of reads | 599, 479, 525 |
| p99 of appends | 1,030, 947, 1,034 |
| Longest wait | 1,414, 1,390, 1,649 |
| Longest wait from 25 s after the cut | 1,402, 1,191, 1,335 |
| Repaired GB | 16.1, 15.0, 15.6 |
| Repair time; bound, s | 131, 119, 128; 139, 131, 135 |
| Peak repair share of a link, % | 24.2, 24.3, 24.2 |
| Mean disk busy, % | 87, 88, 89 |
| Scrub | 0.2, 0.4, 1.3 |
| CPU s/GiB | 15.4, 14.3, 14.9 |
| Storing the files beforehand | 455, 436, 468 |
| Wait of the virtual CPUs for the host, s | 74, 198, 4 |

The sustained loads have a ratio of 520 / 300 = 1.73. The loads that missed bound it between 520 / 350 and 560 / 300, and the lower bound rests
on one step of 20 s. Three alternating runs with 1 GiB files at a load that rackfs sustains are still missing;
[one such run of 0ed78be](group-commit.md#result), without Ceph, had a p99 of 804 ms at 520.

## Regressions of single files

On 20 servers with 100 Mbit/s links, in one run of each version, one `cat` used 1.8 links where 0.1.0 used 2.6. Forty-eight readers of one file got
19% of the roofline, against 26%.

## Known biases

- **0.1.0 scrubbed more than the reference load** of 17 MB/s on each disk: 21 to 39 MB/s in the
  fault-free steps, and 7 to 40 in the degraded ones. Ceph does not scrub. For 0.1.0, the benchmark shortens
  `scrub.period` to about ten minutes and fills empty disks during the first pass. The probable cause
  is that this pass falls behind and catches up. The figures of 0.1.0 are therefore too low. Deriving
  the period from the run's mean inventory was expected to give 17 MB/s, and did not. Check
  `background_read_write_mb_per_second` in each run: reads minus writes is the total scrub rate.
- **Ceph's degraded figure in B is too low**, because it repaired twice as fast as rackfs.
  `--ceph-set osd_recovery_max_active_hdd=1` is closer; see [the later runs](oversubscribed-uplinks.md#results).
- The fault-free roofline of 937 MB/s deducts scrubbing, so Ceph's own is higher.
- The lost rack never has the leader or the monitor.
- CPU seconds cover the whole machine, including the emulators and the load.
