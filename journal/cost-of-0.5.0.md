# What the fixes of 0.5.0 cost

Release 0.4.0 (918f0438) and a later commit ran alternately on an idle 32-core machine (virtual, AMD EPYC), 0.4.0 first, with the seeds 1 to 3. There was no warm-up, and no run was discarded.
*CPU wait* is the time that the CPUs waited for the hypervisor. [An earlier entry](cost-of-the-first-fixes.md) has the first hundred commits.

## Single transfers

    sudo setsid --wait bench/main_job/run.py . --scenario wide --one-file-mib 5600 --seed SEED

| MB/s for the three seeds | 0.4.0 | b3460aaf |
|---|---|---|
| CPU wait, s, including the dense runs | 454, 30, 9 | 18, 50, 5 |
| Library write | 801, 882, 896 | 890, 803, 867 |
| `put` | 799, 847, 752 | 835, 838, 831 |
| `put` from a pipe | 784, 803, 847 | 877, 832, 892 |
| Write on the mount | 838, 838, 789 | 749, 817, 767 |
| S3 multipart upload | 834, 783, 826 | 802, 780, 811 |
| Library read | 1,077, 1,070, 1,040 | 1,070, 1,067, 1,083 |
| `get` | 527, 1,016, 1,022 | 1,037, 1,067, 1,051 |
| `cat` | 982, 990, 969 | 931, 987, 914 |
| Read on the mount | 1,019, 1,020, 1,060 | 1,049, 1,038, 1,041 |
| S3 GET | 1,067, 1,071, 1,069 | 1,045, 1,071, 1,067 |
| 64 readers of one file | 2,963, 2,912, 3,236 | 3,198, 3,070, 3,154 |

The write on the mount and `cat` were slower in all three pairs, by 3 to 11% and 0 to 6%, and the pipe was faster in all three. Their ranges overlap, and none was traced. No client used more than 909 MiB.

## Dense servers

    sudo setsid --wait bench/main_job/run.py . --scenario dense --seed SEED

| The three seeds | 0.4.0 | b3460aaf |
|---|---|---|
| 32 writers, MB/s | 1,572, 1,682, 1,734 | 1,759, 1,683, 1,667 |
| 64 readers until the last has ended, MB/s | 3,713, 3,871, 4,110 | 4,534, 3,782, 3,943 |
| Their steady rate, MB/s | 4,591, 5,368, 5,636 | 5,582, 5,438, 5,493 |
| Goodput of 1,900 MB/s during a repair | 1,899, 1,894, 1,883 | 1,898, 1,893, 1,881 |
| Its p99, ms | 782, 462, 489 | 548, 566, 537 |
| Repair / bound, s | 80/85, 77/84, 75/82 | **86/85, 87/85**, 82/83 |

The last row was [a regression](bugs/paced-plan-misses-the-bound-on-dense-servers.md).

### After the fix

| Repair / bound, s | 0.4.0 | With the fix | Without it |
|---|---|---|---|
| 2b402e90, after the runs of the next section | **86/84**, 79/84, 77/83 | 83/84, **95/83, 130/84** | |
| CPU wait, s | 886, 13, 20 | 46, 16, 70 | |
| 6db969db, with `--transfers 1:100` | 82/85, 79/85, 78/85 | 79/84, 81/84, **86/84** | 82/85, 83/85, 84/84 |
| CPU wait, s | 3, 3, 4 | 4, 14, 76 for both | |

The first series suggested that the fix did harm, so the second also ran that commit without its progress checks. The fix gained 3 and 2 s, and lost 2 s in the contended run, so it stays.
**The repairs of 95 and 130 s are unexplained.** The second also refused 190 requests. Their length suggests copies that started again, but no log was kept. 2b402e90 still checked the links of every late copy, which 6db969db does not.

## The main job with committed stripes

[The manual](../docs/performance.md#with-committed-stripes) has the runs of 2b402e90. It met every limit in three of six, and 0.4.0 in one of six, two of which were on a contended host.
Its one miss of the bound was the run without a plan, as its peak share of a link shows. Its chunkservers used 7.8 to 10.1 s of CPU time for each GiB, against 7.4 to 8.6 s.
