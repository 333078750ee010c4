# The cost of the fixes after 0.4.0

Release 0.4.0 (918f0438) and 639d9194, which is 102 commits later, ran alternately on an idle 32-core machine (virtual, AMD EPYC), 0.4.0 first. There was no warm-up, and no run was discarded.
*CPU wait* is the time that the CPUs waited for the hypervisor.

Both commits sustained 540 MB/s during a rack repair. In all three pairs, 639d9194 had **a higher p99 (3 to 11%), a longer maximum wait, and more CPU time for each GiB (4 to 6%)**.
Its repairs of about 120 chunks met their bound in all nine runs, and 0.4.0 missed it once.

## Main job during a rack repair

    sudo bench/main_job/install.sh
    sudo setsid --wait bench/main_job/run.py . --file-mib 576 --degraded 540 --seed SEED

The hardware is the emulated reference: 15 servers in five racks. The files have 576 MiB instead of the published 1,024, so that six runs took 18 minutes. Short repairs favor both commits,
because the 20 s before the repair starts are a fifth of the run. *Sustained* means a p99 under 1 s, no failed request, and the repair cap, the repair bound and the scrub deadline kept.
The longest wait is the maximum latency of a request. Bold figures miss its target of 2 s.

| Seed | Commit | Sustained | Goodput, MB/s | p99, ms | Append p99, ms | Longest wait, s | Longest read without data, s | Lost GB | Repair; bound, s | Peak link share, % | Machine's CPU s/GiB | CPU wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | Yes | 542 | 921 | 1,080 | **2.13** | 0.98 | 12.0 | 101; 111 | 24.0 | 13.5 | 1.21 |
| 1 | 639d9194 | Yes | 540 | 952 | 1,083 | **2.34** | 1.62 | 12.2 | 109; 112 | 24.2 | 14.0 | 1.55 |
| 2 | 0.4.0 | Yes | 541 | 840 | 992 | 1.49 | 0.90 | 12.1 | 102; 111 | 24.0 | 14.3 | 1.57 |
| 2 | 639d9194 | Yes | 541 | 880 | 1,029 | 1.55 | 1.05 | 12.3 | 102; 113 | 23.9 | 15.1 | 2.35 |
| 3 | 0.4.0 | Yes | 539 | 891 | 1,064 | 1.86 | 1.14 | 12.2 | 105; 112 | 24.1 | 13.7 | 2.27 |
| 3 | 639d9194 | Yes | 537 | 986 | 1,224 | **2.14** | 1.21 | 12.0 | 96; 111 | 23.9 | 14.4 | 0.84 |

| Median (range) | 0.4.0 | 639d9194 |
|---|---|---|
| p99, ms | 891 (840–921) | 952 (880–986) |
| Longest wait, s | 1.86 (1.49–**2.13**) | **2.14** (1.55–**2.34**) |
| Repair, s | 102 (101–105) | 102 (96–109) |
| Machine's CPU s/GiB | 13.7 (13.5–14.3) | 14.4 (14.0–15.1) |
| The same while storing the files | 18.3 (17.4–18.8) | 19.0 (18.4–19.9) |
| Storing the files, MB/s | 472 (443–481) | 471 (448–489) |

No request failed or was refused. The medians of the p99 (7% higher) and of the CPU time (5% higher) lie above the range of 0.4.0, but the ranges overlap, and three pairs do not establish a regression.
The worst p99 of 639d9194 is 14 ms below the limit.

## A repair of more than six copy times

This checks [N82](bugs/0.4.0-N82-repair-beyond-the-plan.md), whose fix lets a plan last for twelve copy times. It is `test_repair_on_saturated_links_keeps_cap_and_bound[waiting-fifo]` with files of 15 MiB instead of 12.
As root, three times for each commit:

    scripts/install_dependencies.sh test testbed && make
    export RACKFS_BINARY=$PWD/build/release/rackfs
    program='
    import sys
    sys.path[:0] = ["tests/testbed", "tests/cluster"]
    from test_repair_pacing import *
    with run_testbed(FIFO_TOPOLOGY, SETTINGS) as cluster:
        with start_load(cluster, 2, file_size="15MiB", fails_fast=False):
            fault_time, traffic = lose_rack(cluster)
        loss = audit_rack_loss(cluster, fault_time, traffic)
    print(f"lost_mib={loss.lost_bytes / MIB:.1f}")
    '
    for cores in 0-9 10-19 20-29; do
      taskset -c $cores /usr/bin/python3 -c "$program" >repair-$cores.log 2>&1 &
    done
    wait

Each row has the three concurrent runs, in the order of their cores. Chunks have 1 MiB, and the uplinks were 96 to 97% busy.

| Round | Commit | Lost MiB | Repair, s | Bound, s | Peak link share, % | CPU wait, s |
|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 119, 131, 121 | **9.06**, 9.09, 8.96 | 8.88, 9.34, 8.96 | 23.8, 23.8, 23.6 | 1.16 |
| 1 | 639d9194 | 103, 126, 123 | 7.79, 8.45, 8.55 | 8.27, 9.15, 9.03 | 22.8, 23.8, 23.6 | 0.39 |
| 2 | 0.4.0 | 115, 123, 120 | 7.91, 8.74, 8.03 | 8.73, 9.03, 8.92 | 23.4, 23.8, 23.6 | 0.94 |
| 2 | 639d9194 | 121, 116, 120 | 8.24, 8.15, 8.07 | 8.96, 8.77, 8.92 | 23.5, 23.4, 23.6 | 1.49 |
| 3 | 0.4.0 | 124, 120, 117 | 8.75, 8.04, 8.10 | 9.07, 8.92, 8.80 | 23.9, 23.5, 23.3 | 0.48 |
| 3 | 639d9194 | 121, 113, 123 | 8.06, 7.98, 8.16 | 8.96, 8.65, 9.03 | 23.5, 23.4, 23.6 | 0.30 |

0.4.0 took 96% (90–102) of its bound. It missed it once, and equaled it once at the printed precision. Its runs form two groups: five took 8.74 to 9.09 s, and four 7.91 to 8.10 s.
639d9194 took 92% (90–95), and its least margin was 0.48 s. No run exceeded the cap of 25%.

This agrees with the fix, but nine runs are weak evidence. The miss and the tie were both in the first round on a newly started machine, and two runs of 639d9194 lost fewer than the intended 115 to 130 chunks.

## Not measured

- The main job with the published files of 1,024 MiB, without a fault, at other loads, or with Ceph. These runs do not replace those of `docs/performance.md`.
- The cause of the higher p99 and CPU time, and the commit that added them. 639d9194 always ran second in its pair. [Later runs](main-job-seeks.md#the-cost-of-the-first-fixes) found it.
- Whether a given repair had a plan. The two commits differ by all the fixes, not only by that of N82.
- The stated cost of N82: the wait of a chunk that is lost during a plan.
- Committing parity: no run was long enough to commit a stripe. Neither were single transfers, dense servers, overload, cold data, mirroring or metadata operations measured.
