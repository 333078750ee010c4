# The main job on oversubscribed uplinks

## Problem

In topology B, commit 07e3ada had a p99 of 1,447 ms at 210 MB/s during a repair, and collapsed at 300 MB/s (p99 32 s, 142 refusals).
The roofline is 359 MB/s. Its bytes crossed about 1.15 uplinks each, where 0.88 suffice.

Unless stated, all runs had the whole emulated cluster on one 8-core virtual machine, at -O1 and 55 to 90% CPU. Comparisons are
steps of 20 s within one repair, switched at run time, with at most three steps for a variant. Differences below 150 ms in a p99 are noise.

## Options

| Change | Load in MB/s | p99 in ms without; with | Verdict |
|---|---|---|---|
| No [client traffic limit](repair-on-fifo-links.md) | 260 | 1,221; 719 | It was the bottleneck. But without it repair fell from 115 to 86–112 MB/s |
| One send window that a server's streams share (9060a26) | 305 | 940, 974 without a limit; 878 to 2,944 in five variants | Rejected |
| A bound for each stream: half a window | 305 | 975, 1,120 without a limit; 1,219, 996 | Repair at 110 to 112 MB/s |
| And a whole window for forwarded frames | 305 | 1,219, 996; 1,120, 925 | Chosen. Streams take turns only above 2% loss |
| Chains start in the writer's rack | 305 | 1,565, 1,022; 1,422, 939 | Chosen. Measured by repeating the placement until it had that rack |
| A remote read of 4 MiB costs 100 ms more | 305 | 1,422, 939; 1,477, 952 | Too little |
| It costs 400 ms instead of 100 | 305 | 1,214, 917, 1,017; 1,055, 797, 888 | Chosen, as 300 ms here and 3 ms in topology A |
| 16 frames for an append instead of 4 | 305 | 1,208, 979, 1,066; 1,214, 917, 1,017 | Chosen: the median append gains 36 to 71 ms |
| A probe's round trip counts 32 times (5bee56e) | 305 | 1,219, 996; 1,208, 1,148 | Rejected |
| Slices grow with a transfer's age (5bee56e) | 305 | 1,214, 917, 1,017; 1,262, 1,026, 919 | Rejected |
| No early hedges | 305 | 1,214, 917, 1,017; 1,248, 1,002, 977 | Not adopted |

I expected TCP loss to be the limit, but the uplinks dropped less than 0.1%. Three retransmissions were enough to start the client traffic
limit, which gives each server an equal share of the uplink. Skewed teams load a few servers far more, and rack-local reads waited in
the same line. My shared window fixed only the second cause.

With 16 frames the benchmark reported a repair share of 39%, beginning before any repair. The errors for the frames on a silent chain
filled one segment, by which the meter recognizes a repair connection. The meter now excludes the frames of such a connection.

## Results

    bench/main_job/run.py . --topology B --file-mib 512 --degraded LOAD --seed SEED

Seeds 1, 2 and 3 each had their own virtual machine, which ran the three columns in turn. The uplinks were four times as fast while
the files were stored. No request failed. Commit 07e3ada also scrubbed about 33 MB/s on each disk, and the disk scheduler changed
too, so the difference is not only that of this entry.

| | 07e3ada at 210 MB/s | d365edc at 260 | d365edc at 305 (85% of the roofline) |
|---|---|---|---|
| p99, ms | 1,284, 1,364, 1,527 | 668, 727, 698 | **1,088**, 996, 902 |
| Longest wait within 15 s of the cut, ms | 4,822, 5,557, 6,467 | 1,441, 1,413, 1,482 | 1,510, 1,646, 1,307 |
| Longest wait of the run, ms | The same | The same | 2,461, 1,725, 1,916 |
| Repair time; bound, s | 120, 125, 124; 127, 135, 136 | 124, 122, 123; 137, 135, 136 | 139, 124, 126; 139, 131, 133 |
| Peak share of repair on a link, % | 24.2, 24.1, 24.1 | 24.2, 24.2, 24.2 | **25.4**, 24.1, 24.2 |

So 260 MB/s holds, and 305 does not. Loads in between were not measured. I did not find the cause of the one peak above the cap.

At 305 MB/s the uplinks were 75 to 77% busy during the repair, including 22% of repair, and the disks 57%. The clients' bytes crossed about
0.85 uplinks each, so that work is necessary, but no resource is full on average. The tail probably comes from single uplinks that are
full for a second. Choosing a chain for each append, instead of for each chunk, is the untried remedy.

Nearly equal builds gave a p99 of 840 to 1,237 ms at that load, the higher ones when the machine needed more CPU time for each byte. I first
blamed a higher threshold of light loss (caec0ae) and replaced it, but forcing the limit on was no better (1,219 and 951 against 1,018 and 894).

Ceph with `osd_recovery_max_active_hdd=1` ran once at each load, on 32 cores with a load average of 60:

| Load in MB/s; file size | p99, ms | Longest wait, ms | Repair time; rackfs's bound, s |
|---|---|---|---|
| 150; 384 MiB | 913 | 4,903 | 107; 105 |
| 210; 512 MiB | 1,323 | 2,460 | 165; 130 |

Beside 64 whole-file readers that kept the uplinks 85% busy, 64 KiB appends had a p99 of 566 ms, and 1,259 ms when 30% of the transfers were
uploads. None failed. That was one run on an overloaded machine.
