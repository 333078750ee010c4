# The main job on 100 machines

## Problem

The [main job's benchmark](main-job-benchmark.md) has 15 servers on one kernel, with our own disk emulator.
`bench/separate_machines` runs the same load program where each server has its own kernel, disk and link.

## Method

129 virtual machines with one core each: 100 servers in ten racks, five masters and 24 clients. Each server was capped at a fifth
of the reference speed: 200 Mbit/s each way, and 30 MiB/s each of disk reads and writes, **without seeks**. Uplinks were not
capped. Traffic crossed user-space tunnels that use the same core, and processor speeds differ by up to a factor of two. TLS was on.

    bench/separate_machines/run_machine.py configure DEPLOYMENT CHECKOUT --racks ... --masters ... --clients ... \
        --data-directory DIRECTORY --link-mbit 200 --disk-mb-per-second 31.4 --seek-ms 0 \
        --files-per-team 6 --fault-free 800 --step-seconds 20 --degraded 500 --set scrub.min_rate=3.4MB/s

`--help` lists the other steps. The clients store 48 files of 1 GiB and offer 70% reads and 30% appends of 4 MiB. Then ten servers
drop all packets and are killed; the dead timeout is 20 s. After the repair, the clients read every file and record back, and
`rackfs audit` verifies every surviving disk. nftables counts the repair traffic on each server.

## First run

Commit f50df88, built with `-O1`, stored the files at 515 MB/s. At 500 MB/s through the rack loss, the p99 was 1,389 ms and the
longest wait 3.1 s. No request failed, and all 1,689 chunks were intact in three racks. Repair used at most 24.9% of a link, but
took 166 s against a bound of 126 s. That led to [two changes of the scheduler](repair-scheduling.md#chunks-of-mixed-lengths).
