# The main job on 100 machines

## Problem

The [main job's benchmark](main-job-benchmark.md) has 15 servers on one kernel, with our own disk emulator.
`bench/separate_machines` runs the same load program where each server has its own kernel, disk and link.

## Method

128 virtual machines with one core each: 100 servers in ten racks, five masters and 23 clients. Each server was capped at a fifth
of the reference speed: 200 Mbit/s each way, and 30 MiB/s each of disk reads and writes, **without seeks**. Uplinks were not
capped. Traffic crossed user-space tunnels that use the same core, and processor speeds differ by up to a factor of two. TLS was on.

    bench/separate_machines/run_machine.py configure DEPLOYMENT CHECKOUT --racks ... --masters ... --clients ... \
        --data-directory DIRECTORY --link-mbit 200 --disk-mb-per-second 31.4 --seek-ms 0 \
        --files-per-team 6 --fault-free 800 --step-seconds 20 --degraded 500 --set scrub.min_rate=4250KB/s

`--help` lists the other steps. The clients store 48 files of 1 GiB and offer 70% reads and 30% appends of 4 MiB. Then ten servers
drop all packets and are killed; the dead timeout is 20 s. After the repair, the clients read every file and record back, and
`rackfs audit` verifies every surviving disk. nftables counts the repair traffic on each server.

## First run

It had 24 clients, a further step at 340 MB/s, and a scrub rate of 3.4 MB/s.
Commit f50df88, built with `-O1`, stored the files at 515 MB/s. At 500 MB/s through the rack loss, the p99 was 1,389 ms and the
longest wait 3.1 s. No request failed, and all 1,689 chunks were intact in three racks. Repair used at most 24.9% of a link, but
took 166 s against a bound of 126 s. That led to [two changes of the scheduler](repair-scheduling.md#chunks-of-mixed-lengths).

## Comparison with 0.1.0

Release builds of 0.1.0 and of commit 450b585 alternated on one set of machines, with seeds 1 to 3. Rates are in MB/s and latencies
in ms. **No request failed, every byte read was correct, and the audits found every chunk intact in three racks.**

| Measure | 450b585 | 0.1.0 |
|---|---|---|
| Storing 48 files; the links allow 797 | 598, 639, 629 | 475, 484, 469 |
| Fault-free p99 at 800 offered; roofline 1,740 | 1,185, 1,207, 1,167 | 1,778, 1,821, 1,827 |
| Its longest wait | 2,210, 2,105, 2,196 | 3,805, 5,116, 3,326 |
| Goodput through the rack loss at 500 offered; roofline 1,241 | 499, 496, 494 | 498, 490, 495 |
| p99 | 1,270, 1,215, 1,211 | 1,542, 1,506, 1,419 |
| p99 of reads | 983, 909, 925 | 871, 873, 828 |
| p99 of appends | 1,485, 1,455, 1,454 | 1,872, 1,787, 1,710 |
| Longest wait | 2,144, 2,586, 2,255 | 2,996, 2,779, 3,138 |
| Lost GB | 16.7, 17.0, 16.7 | 17.4, 17.2, 17.5 |
| Repair time, s | **133, 147, 123** | 123, **130, 131** |
| Bound for an even spread, s | 120, 121, 120 | 123, 122, 123 |
| Repair's peak on a link in one second, % | **26.0, 25.4, 25.1** | 24.9, 24.9, **25.4** |
| Servers above 25%, of 90 | 2, 2, 1 | 0, 0, 1 |
| Reading 48 files afterwards | 991, 1,001, 998 | 1,130, 1,127, 1,142 |
| Chunks | 1,268, 1,339, 1,273 | 2,148, 2,152, 2,152 |
| Stored bytes per needed byte | 1.000 in all | 1.048, 1.046, 1.045 |
| Scrubbed GB on each disk | 1.2, 1.3, 1.1 | 2.0, 1.9, 1.9 |

0.1.0 had `scrub.period=600s`, and so scrubbed more, which favors the new version. Its load program was the same.

## Misses

- **Repair exceeds the bound by 3 to 21% in all three runs**, and is no faster than with 0.1.0. Each survivor has less than one full
  chunk to copy, and one copy takes 48 s. The busiest server transferred 636 to 717 MB, against a mean of about 390. The bound here
  assumes an even spread, which the placement may not allow; the bound for the actual sources was not computed. The model predicted
  a median of 120 s.
- **The cap is exceeded by up to one percentage point** on one or two servers. The counters add the headers of 1,500-byte frames, and
  see arrivals after the tunnel's queue, which can bunch them. The direction was not recorded, so that explanation is untested.
- **No measured load keeps a p99 of 1 s**, and the longest wait exceeds 2 s. The limits were not scaled, although one request needs
  170 ms on an idle link. Lower loads, and the highest sustainable one, were not measured on this commit.
- **Reading whole files is 12% slower than with 0.1.0.** The median file is as fast or faster, but the slowest takes 51 s instead of
  45 s. The p99 of reads is higher too. Neither was profiled.
- The lost rack had no master or client.
