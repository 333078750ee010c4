# Scale runs

These are the single runs behind `docs/scale.md`, with the targets that the project had set. "Many clients" and the start with the
longest log were measured during the development of 0.2.0, and everything else during that of 0.1.0.

## Full-size metadata

Five masters hold 150 million chunks and manage 12,000 modelled chunkservers. They serve 60,000 operations/s without an error
through every event below. **The p99 of 10 ms holds only in the steady state and during a repair, and the peak rates miss
their targets.**

Figures are measured at commit 810b6cf on an otherwise idle 32-vCPU AMD EPYC virtual machine with 125 GiB and one disk, once
unless several values are given. The benchmark itself causes a load average of 11 to 20. The first value of each list is from the
first run on a new machine, which is the slowest.

| Measure | Target | Result | Met |
|---|---|---|---|
| Master memory per chunk | 64 bytes | 55 bytes; 75 with the extent that refers to it | Yes |
| 60,000 operations/s, no other event | p99 10 ms | p50 1.8, 1.0 and 0.9 ms; p99 10.2, 4.5 and 3.8 ms | 2 of 3 runs |
| The same while a rack is lost and repaired | p99 10 ms | p50 1.8 ms, p99 9.1 ms, over the dead timeout and the first 10 s of repair | Yes |
| The same while all chunkservers register again | p99 10 ms | At 5f0b338: p99 22, 19 and 19 ms; reconciled in 19, 14 and 13 s | No |
| The same during a snapshot | p99 10 ms | At 5f0b338: p99 24, 24 and 6.3 ms; the snapshot takes 43, 23 and 13 s | 1 of 3 runs |
| The same while every inventory is listed | p99 10 ms | p50 4.5 ms, p99 16 ms, over the first 106 s and 42 million replicas. All 450 million extrapolate to 19 minutes | No |
| The same while a new master catches up | Undisturbed | p50 4.3 ms, p99 20 ms; it takes 63 s, with four times the default bandwidths | No |
| Peak rate of the mix | 600,000/s | 485,000, 563,000 and 608,000/s | 1 of 3 runs |
| Peak rate of durable commits | 250,000/s | 135,000, 174,000 and 203,000/s | No |
| 32 closed-loop clients | Twice the best peer | 1.00 times its creates and 1.19 times its stats on a small cluster. Beside the 12,000 chunkservers, 12,300 creates/s and 64,100 stats/s | No |
| Leader failover at 60,000 operations/s | 3 s | Longest wait 2.1 and 2.3 s; no operation was refused, lost or repeated | Yes |
| Power cut: serving | 30 s | 62.1, 26.2, 24.9, 26.7 and 25.0 s | 4 of 5 runs |
| Power cut: all inventories reconciled | 60 s | 70.2, 31.7, 30.2, 33.3 and 30.9 s | 4 of 5 runs |
| Rack loss, 1.1 million replicas | 1.25 times the minimum | Simulated: 3.6 hours, 1.11 times the minimum of the source hosts, and 5.4 times an even spread over all survivors | Yes, for the placement in use |
| Idle chunkserver (real, empty) | 24 MiB, 1% of a core | 19.0 MiB; 0.19% on a busy machine | Yes |

With the default scatter width, few hosts hold the surviving replicas of a rack, and they need at least 3.25 hours
(`policy_benchmark large 60`, simulated). On the real masters, with every bandwidth multiplied by 400, the repair took 43.1 s,
used at most 23.5% of any link or disk, and declared only the lost servers dead. That extrapolates to 4.8 hours, or 1.47 times
the minimum, but the factor also multiplies every delay of the masters by 400.

| Chunks | Files | Resident memory of a master | Time for one master to load the state |
|---|---|---|---|
| 15 million | 1 million | 1.5 GB | 1.6 s |
| 150 million | 10 million | 14.0 GB | 19 s |
| 600 million | 10 million | 47.9 GB | 53 s |

These starts replay no log. With the longest log (`power_cut longest_log power_cut`), three masters of half the full size on one 8-core
machine served after 26 s, in one run. That extrapolates to 52 s.

### The next bottleneck

One event loop of the leader applies every commit and also does the background work. Applying a commit takes 2 to 3.7 µs, mostly
in cache misses, of the 4 µs that 250,000 commits/s allow. Registrations, listings and the page copies of a snapshot run between
clients' requests on that loop, and cause the p99 above. The next step is to apply the log on a thread that does no I/O.

### Method

    cmake --build --preset release --target rackfs rackfs_scale
    bench/scale/run_scale.py DIR power_cut steady peak_mix registration failover

`DIR` must not exist. The full size needs about 75 GiB of memory and up to 30 GB of disk; `--files-per-team 334` is a tenth
of it. `power_cut` starts the cluster, so it comes first. `--help` lists the scenarios, and `tests/scale` runs a
reduced version in about a minute.

- **Masters** are real `rackfs master` processes with TLS, real syncs and default settings, except for a
  `liveness.dead_timeout` of 10 s. They load a generated snapshot: 150 million full chunks in 10 million files of 3,000
  teams, placed by the real placement policy.
- **Chunkservers** are modelled: 12,000 in 400 racks, in eight processes, each with its own loopback address. They send
  real heartbeats and answer the leader's RPCs from synthetic inventories. A copy or verification takes the time that
  its rate implies. No file data exists.
- **Clients** use the library's session and retry code, one for each team, with their own connections. Teams and files
  are Zipf-distributed. Of the operations, 45% are stats, 45% extent lookups with locations and tokens, and 10% commits
  of a 4 MiB record append, with their chunk allocations. Only linearizable operations that a master has answered count.
  Every answer is checked, and afterwards that each commit was applied once.
- **Latency** counts from the scheduled arrival of an open loop. Peak rates come from 16 clients with 512 pending
  operations each. The failover kills the leader 3 s into the load.

All processes share one machine and one disk, so the network adds no delay, and the masters compete with the load
generator. The masters read one hard-linked snapshot file at their first start. A power cut here is SIGKILL and an evicted
page cache.

### Large files and directories

`rackfs_scale large-objects` runs on a new `rackfs cluster up` cluster with real chunkservers, and checks every byte and name.
The 2 TiB file is a concatenation of the 1 GiB file, so both read the same replicas.

| Operation | p50 | p99 |
|---|---|---|
| Open a 1 GiB file and read 64 KiB at a random offset | 1.30 ms | 2.23 ms |
| The same in a 2 TiB file | 1.32 ms | 2.37 ms |
| Snapshot of the 2 TiB file | 1.08 ms | 1.95 ms |
| One page of 1,000 entries, in a directory of a million | 0.82 ms | 1.22 ms |

## Many clients

Five masters and eight client machines, each a virtual machine with 8 cores, ran 128 processes of
`rackfs bench metadata --mix-only --clients 128 --rate 469`: 16,384 sessions and 60,000 operations/s. Traffic passed through user-space
tunnels, whose round trip under this load had a median of 3 to 7 ms and a p99 of 7 to 17 ms. Processor speeds vary between the machines.

| Measure | Target | Result | Met |
|---|---|---|---|
| Latency over 60 s, start-up included | p99 20 ms | p50 15 ms. The p99 of queries is about 42 ms in the median process and 106 ms in the worst; of creates, 50 and 368 ms | No |
| Longest wait after a power cut of the leader | 5 s | 4.5 and 5.4 s, without an error | 1 of 2 runs |

## Durability

All figures in this section are simulated. `durability_simulation` drives the production placement policy, chunk
assessment and repair scheduler through five years of failures of 12,000 servers in 400 racks that hold 40 PB.

    cmake --build --preset release --target durability_simulation
    build/release/durability_simulation --scatter-width 60 --histories 4 --years 5

**Power cuts cause nearly all the risk.** When 120 machines die at once, some chunk loses all three replicas with a
probability of about one in a million for each copyset (distinct triple of disks) in use. A narrow scatter has fewer
copysets, but fewer sources for repair. The expected loss is 40 GB for each such cut at any width: a narrow scatter makes
loss rarer and larger. Where machines fail to return like this, recover their disks or keep a second cluster.

| Scatter width | Copysets: new, after 5 years | Any loss, first year | Any loss, mean of 5 years | Disk repair, min | Rack repair, min | Repair after a power cut, min |
|---|---|---|---|---|---|---|
| 20 | 36,000; 115,000 | 4.0% ± 0.8 | 6.8% ± 0.3 | 492 ± 4 | 662 ± 18 | 1,046 ± 98 |
| **60 (default)** | 120,000; 318,000 | 11.1% ± 0.5 | 16.7% ± 0.6 | 154 ± 1 | 215 ± 7 | 360 ± 12 |
| 200 | 396,000; 1,020,000 | 28.8% ± 0.8 | 37.8% ± 1.0 | 54 ± 1 | 92 ± 2 | 227 ± 5 |
| 1,000 | 1,980,000; 3,860,000 | 58% ± 3 | 60% ± 2 | 22 ± 1 | 61 ± 1 | 198 ± 1 |
| Random | One for each sample | 63.3% ± 0.1 | 63.3% ± 0.1 | 10 ± 1 | 55 ± 1 | 194 ± 1 |

Loss probabilities are per year. With random placement every power cut loses data, and 63% is the chance that a year has
one. Intervals are 95% Student's t intervals over four independent histories (two at width 1,000), or over their
incidents; they cover sampling error, not the assumptions. Repair times include the dead timeout.

The failure or rot of a last replica adds 0.15% ± 0.1 a year at widths 20 to 200, almost all of it directly after power
cuts. The length of repair windows has no measurable effect. The default is therefore narrow: 60 is the narrowest
simulated width at which placement alone fills disks evenly (70.7% to 71.7%, against 44% to 77% at width 20), and it
repairs a rack in under four hours. Smaller clusters have about the same 120,000 copysets or fewer, at widths up to 200.
`placement.scatter_width` overrides the default, for new chunks only.

**Growth of copysets.** Repair spreads a copyset over up to three substitutes but does not divide the parts again, and
rebalancing moves whole copysets. Together they multiply the count by 2.2 in 10 years and 3.1 in 20 (one history,
`--turnover 0`). In a cluster of 400 servers that replaces each of them six times, the factor peaks at 3.9. New data has
no such bound: it uses copysets that contain the replacement machines, which adds about 20,000 a year.

**Unequal hardware.** With racks of 10 to 50 servers and disks of 6, 12 and 24 TB (`--unequal`, one history), placement
alone fills the disks to between 50% and 72%. After the rebalancing of each year they are between 68% and 75%. A rack
repair takes 336 ± 24 minutes.

| Assumption | Value |
|---|---|
| Hardware | One 14 TB, 150 MB/s disk and 1 Gbit/s for each server; 10 Gbit/s uplinks; 71% full |
| Failures, as Poisson processes | 2% of the disks a year; one rack destroyed a year; one power cut a year, after which 1% of the machines, drawn independently, never return |
| Rot | 0.1 damaged blocks for each disk and year, undetected for half of the 7-day scrub period. It enters as a probability whenever a chunk is down to one replica |
| Replacement | An empty machine joins 7 days after a failure |
| Data | 10 million samples of 4 GB, each placed and repaired as a unit; 10% is deleted and replaced at the end of each year |
| Rebalancing | A model of the rebalancer's rule, applied once a year without delay |
| Estimate of loss | 2,048 trial power cuts at 32 random times of each year, plus the risk of each last replica over its exposure |
| Not modelled | Temporary outages, failures that are correlated by age or batch, client load, master failover, operator and software errors |

`control_model_test` runs a version with 400 servers.

## Real machines

Measured on virtual machines: five for the masters, one with one core for each rack, running 30
chunkserver processes, and one with two cores for every four racks, running `rackfs bench archive`
with 2 MiB requests. Traffic passes through user-space tunnels that use the machines' own cores,
and processor speeds differ by up to a factor of two, so the rates compare sizes, not hardware. Each
size ran once.

TLS is on. The settings that differ from the defaults are 16 MiB chunks, a 2 s heartbeat interval,
8 s to suspect, 30 s to dead, a scrub period of 4 minutes, and 40 MB/s per host and 60 MB/s per rack.
Each chunkserver counts as its own host.

| | 20 racks | 100 racks | 400 racks |
|---|---|---|---|
| Commit | da395c8 | 920f543 | da395c8 |
| Chunkservers | 600 | 3,000 | 12,000 |
| Cores of each master | 4 | 4 | 8 |
| p99 of the median and of the worst client, at 17.5 MB/s per rack | 0.50, 0.63 s | 0.34, 0.52 s | 0.44, 0.84 s |
| At 25 MB/s per rack | 0.46, 0.51 s | 0.45, 0.66 s | 0.62, 1.13 s |
| At 31 MB/s per rack | 0.65, 0.71 s | 0.82, 1.02 s | 1.08, 3.10 s |
| Goodput at 31 MB/s per rack | 0.61 GB/s | 3.04 GB/s | 12.05 GB/s |
| From the first server declared dead until at most four chunks lack a rack | 13 s | 5 s | 5 s |
| After a power cut of everything, from the first status reply until all running servers are live | 4 s | 9 s | 18 s |
| From a restart of everything until then | 7 s | 11 s | 19 s |
| Descriptors of a chunkserver, at most, after the load | 174 | 35 | 64 |
| Descriptors and memory of the leader, after the load | 661, 58 MiB | 3,186, 105 MiB | 12,928, 400 MiB |

Each cluster went through this sequence under a load of 10 MB/s per rack: a silent power cut of one rack, a partition of
the leader, two flipped bits in each rack, a power cut of everything with one rack and its master left off, and a
simultaneous restart of everything. At every size no load generator saw an error, every acknowledged record read back
correctly, only servers without power were declared dead, and the audit found no violation. The
descriptors of the smallest cluster were counted after these faults, and the others before.

The disks of the two larger clusters were then read. At 400 racks, all 52,375 sealed chunks (596 GB) were intact in three racks.
At 100 racks, 10,027 of 10,031 were; the other four were intact in at least two, and belonged to no file.

- **Goodput per rack narrowly misses the target of staying within 20%.** At 31 MB/s per rack, 400 racks deliver 98% of the
  goodput per rack of 20, but 86 of their 100 clients have a p99 above 1 s. At 25 MB/s, which is 80%, two still do. At 40 MB/s
  even 20 racks are saturated. The test network is the likely limit: above 256 machines it opens paths on demand, and
  keeping all of them open raised the median p99 at 25 MB/s from 0.62 to 1.33 s.
- **The leader keeps one connection to each chunkserver**, because scrub and repair requests last as long as their work.
- **200 GB/s and 40 PB of real data are extrapolated**, not measured: 200 GB/s is 17 times the
  highest rate above, and the metadata of 40 PB was tested only without file data.

## Summary of releases 0.1.0 to 0.3.0, with 12,000 disks

The figures are of 0.1.0 unless stated.

    cmake --build --preset release --target rackfs rackfs_scale
    bench/scale/run_scale.py DIR power_cut steady peak_mix registration failover

Five real masters with TLS and a dead timeout of 10 s hold 150 million chunks in 10 million files. The 12,000 chunkservers are modelled and have no
data. Clients of 3,000 Zipf-distributed teams send 90% queries and 10% commits, and check every answer. Everything shares one idle 32-core virtual
machine and one disk. The run needs 75 GiB of memory and a new `DIR`; `--files-per-team 334` selects a tenth of the size.

| Measure | Result |
|---|---|
| p99 at 60,000 operations/s | 4.5 (3.8–10.2) ms |
| The same during a rack repair | 9.1 ms |
| The same while all chunkservers register, development builds of 0.2.0 | 16 to 25 ms |
| The same during a snapshot, an early build of 0.2.0, two runs | 19 and 20 ms |
| Longest wait in a failover, two runs | 2.1 and 2.3 s |
| Peak operations/s | 563,000 (485,000–608,000) |
| Peak commits/s, limited by one thread of the leader | 174,000 (135,000–203,000) |
| Start after a power cut, without log replay, five runs | 26.2 (24.9–62.1) s |
| The same with the most commits to replay (`longest_log restart`), 0.2.0 | 51 s |

One run of **0.3.0** (e31aeb8) had no error, but was slower. Its p99 was 5.6 ms, and 43 ms during registration. It peaked at 369,000 operations/s,
and started 36 s after a power cut. The longest wait was 0.4 s during registration, and 3.6 s in a failover.

| Chunks | Files | Memory of a master | Time to load the state |
|---|---|---|---|
| 15 million | 1 million | 1.5 GB | 1.6 s |
| 150 million | 10 million | 14.0 GB | 19 s |
| 600 million | 10 million | 47.9 GB | 53 s |

## Many clients with 0.2.0

On a **development build of 0.2.0**, five masters served 16,384 sessions and 60,000 operations/s with TLS, from 128 processes of

    rackfs bench metadata --mix-only --clients 128 --rate 469 --warm-up 10s --duration 30s

| Machines | p99 of the median process | p99 of the worst process |
|---|---|---|
| One with 32 cores, for 20 s | 6.1 ms | 9.4 ms |
| 8 cores for each master, and 16 clients with 4 | 49 (42–52) ms | 56 (51–61) ms |

A request needs two round trips, and on the separate machines each had a p99 of 11 ms or more. When their leader failed silently, the longest wait was
3.7 (2.2–5.03) s. One of those three runs refused 218 operations as overloaded.
