# The main job on separate machines, before and after the work on its limits

## Questions

[The first table](where-the-time-goes.md) came from uplinks that were oversubscribed 40 times, and from disks that shared a file system. One machine
with 32 cores cannot keep 450 busy chunkservers and their clients from competing for its processors, and 12,000 need several hundred cores.

1. With the brief's proportions, which of that table's gaps remain, and is there a larger one? This needs 30 machines.
2. At the full count, do the changes to admission, the cache, repair and placement close the gaps? This needs 255 machines, once.
3. After the later fixes, does a restart of 12,000 servers end within 15 s, and do the measurements of links and slow peers, which had run on at most 30 servers, name or avoid healthy ones at that count? This needs the 255 machines again.

## Method

`bench/separate_machines/run_fleet.py` runs one timetable on every machine. Each chunkserver has a network namespace, a capped link and an ext4 file system in a sparse
image; each rack is one machine with a capped uplink. The queues are FIFO and hold 50 ms. TLS and parity are on, and every byte that is read is compared.

| Profile | Servers | Host; uplink, MB/s | Requests; chunks | Dead timeout | Machines |
|---|---|---|---|---|---|
| `full_count.toml` | 200 racks of 60 | 40; 60, oversubscribed 40 times | 4 MiB; 16 MiB | 30 s | 5 masters with 8 cores, 200 racks and 50 clients with 2 |
| `proportional.toml` | 15 racks of 30 | 3.9; 39, oversubscribed 3 times | 128 KiB; 8 MiB | 15 s | 5 masters with 2 cores, 15 racks and 10 clients with 4 |

The mix has 70% reads and 30% appends on private files, at half of the uplinks' limit. Shared files are only read, with one Zipf distribution for all clients. For the restart,
all processes are killed under about a quarter of that limit and start 5 s later. **Every wait of the restart includes those 5 s.**
[The tables](fleet-tables.md) show where the time went.

## Full count

One run of each build on the same machines, e0f42475 first. It has the main changes, but not the later ones to admission and the cache.

| Measure | 0.4.0 | e0f42475 | Required |
|---|---|---|---|
| Store 80.5 GB, s; the limit is 20 | 46.9 | 39.9 | |
| The same until 90% of the clients had finished | 30.1 | 32.1 | |
| Read it, s; the limit is 6.7 | 15.5 | 10.8 | |
| The same until 90% | 9.3 | 9.9 | |
| p99 of the mix before the fault, s | 0.92 | 0.72 | |
| Times that, from the fault on; while copies run | 2.5; 5.0 | 1.0; 1.0 | 2 |
| Repair of 1.8 GB, s; an even spread allows 31 | 41 | 36 | Twice that limit |
| The bound for its placement, s | 41 | 36 | |
| Peak of the repair on a host link; an uplink | **26.9%; 25.1%**, in one second | 23.7%; 22.5% | 25% |
| p99 of shared files with the cache; without, s | 7.7; 1.3 | 0.37; 0.92 | Not slower |
| p99 of the mix beside encoding, s | 6.4 | 1.2 | |
| Overload: refused; their p99, s | 1 request | 14%; **5.3** | 1 s |
| Overload: admitted p99; longest, s | 15.3; 30.7 | **12.5**; 28.1 | Idle + 2 s |
| Overload: goodput of 9,180 MB/s | 8,190 | 8,490 | 90% |
| Restart beside 60,000 metadata operations/s: all servers live, s | 17 | 13 | |
| Restart: p99; longest request, s | 26; at least 46 | 12.7; **17.6** | 15 |
| Busiest rack's new replicas, times its share: in the first 55 s; in the next 20 | 3.8; 3.0 | 1.9; 1.5 | 2 |
| Whole files refused in the two bulk reads, of 1,600 | 0, 0 | 0, **2** | |
| Steal: median, 90%, highest machine | 2, 9, 45% | 2, 8, 28% | |

The repair is short: its copies ran for 6 and 11 s, and the dead timeout is most of both times. Without that timeout, the new build takes ten times the 0.6 s of an even spread, because one copy
alone needs 1.7 s and only 74 pairs of servers held the sources. Both builds end at their bounds, within the resolution of the measurement.
The ends of the bulk phases are a few files or one client with steal, so their differences show no gain.

## The full count after the later fixes

One run of 6ce9c7e1, on **other machines** and without a run of an earlier build beside it, so a difference from the table above can be that of the machines. Steal was 3, 13 and 37%.

| Measure | 6ce9c7e1 | Required |
|---|---|---|
| Store 80.5 GB, s; until 90% of the clients had finished | 63.3; 36.4 | |
| p99 of the mix, s; times that while copies run | 0.85; 1.06 | 2 |
| Repair, s; its bound | 34; 35 | |
| Peak on a link: repair; encoding | 23.3%; 22.9% | 25% |
| p99 of shared files with the cache; without, s | 2.7; 3.0 | Not slower |
| Overload: p99 of refusals; of admitted requests, s | **7.3; 15.6** | 1; idle + 2 |
| Overload: goodput of 9,180 MB/s | **7,234** | 90% |
| Restart: all servers live, s | 20 | |
| Restart: p99; longest request, s | 12.5; **28.2** | 15 |
| Busiest rack's new replicas, times its share: in the first 55 s; in the next 20 | **2.1**; 1.6 | 2 |

- **The restart still misses.** 98 of its 57,724 requests took over 15 s, and three over 20 s. The first 240 servers were live 3 s after the return of the power, so the earlier pause is gone.
  The leader then registered only 700 a second, without steal, beside the backlog of 60,000 metadata operations/s. Clients refused 22,554 of those operations, 0.5%, for their own backlog; the earlier run refused none.
- **No healthy server was named as slow,** but the requests for link checks [queued for minutes](bugs/link-checks-queue-for-minutes.md). Two encodings left a disk as slow.
- One of 1,600 uploads took 63 s, and the next 40 s. It was not traced. It outlasted its phase, so the first bulk read did not find that file.
- The p99 of shared files is that of one client with 19 to 25% steal. The median client had 0.37 s with the cache and 0.48 s without.
- No read returned wrong bytes, no node exited, and no live server was declared dead. The final `fsck` found no lost or unavailable file, and 60 under-replicated ones; the three that were inspected had a suspect server.

## The brief's proportions

Two sets of machines each ran both builds, in opposite order. Each cell has the first set, then the second.

| Measure | 0.4.0 | 80e6bb05 | Required |
|---|---|---|---|
| Store 6.7 GB, s; the limit is 34 | 51, 51 | 45, 50 | |
| p99 of the mix before the fault, s | 0.28, 0.32 | 0.23, 0.26 | |
| Times that while copies run | 1.05, 0.83 | 1.09, 1.53 | 2 |
| Repair, s; an even spread allows 28, and the bound is 40 | 34, 33 | 35, 34 | |
| Peak of the repair on any link | 23.2%, 23.1% | 23.3%, 23.3% | 25% |
| Peak of encoding on any link | 23.7%, 23.2% | **36.0%**, 23.5% | 25% |
| p99 of shared files with the cache, s | 1.23, 1.34 | 0.24, 0.26 | |
| The same without it | 0.35, 0.39 | 0.63, 0.55 | |
| p99 of the mix beside encoding, s | 0.25, 0.27 | 0.54, 0.29 | |
| Its longest request, s | 0.7, 0.6 | **11.9**, 0.7 | |
| Overload: refused | 1%, 2% | 31%, 44% | |
| Overload: p99 of a refusal; longest, s | 3.3, 3.3; 5.0, 5.0 | 0.70, 0.99; **2.0, 3.0** | 1 |
| Overload: admitted p99, s | At least 31, 31 | **4.3, 8.6** | Idle + 2 |
| Overload: goodput of 421 MB/s | 282, 307 | 423, **352** | 90% |
| Restart: longest request, s | 41, 35 | 9.2, 9.2 | 15 |
| Busiest rack's new replicas, times its share: in the first 15 s | 2.9, 1.8 | 1.1, 1.1 | 2 |
| The same in the next 20 s | 3.7, 2.2 | **2.6**, 1.7 | 2 |
| Its bytes in those 20 s | 1.4, 1.6 | 1.3, 1.6 | |
| Whole files refused in the first bulk read; in the last, of 320 | None | **4, 5; 69, 43** | |
| Steal of the median machine; the highest | 6, 8%; 24, 22% | 7, 8%; 22, 32% | |

So the slow requests beside a repair belong to uplinks that are oversubscribed far more than the brief's. The harm of the cache and the restart do not. **The largest gap was overload,** with
requests of the ordinary size: 0.4.0 almost stopped refusing after 8 s, and its backlog outlasted the load by over 20 s.

### Step by step

Single runs with files of 16 MiB. The first three share their machines. Each build has all earlier changes, so a column mostly shows the change that addresses it, but not in isolation.

| Build | Adds | Store, s | p99 while copies run, times | Shared p99 with; without cache, s | Overload: p99, s; MB/s | Restart: longest, s |
|---|---|---|---|---|---|---|
| 918f0438 | Release 0.4.0 | 38.9 | 1.49 | 1.23; 0.52 | 32.5; 252 | 44 |
| f5f5cfd1 | The first bug fixes | 37.7 | 1.21 | 1.27; 0.74 | 31.5; 312 | 36 |
| ca853d77 | The clients' limit; faster registration; sealing crowded chunks | 42.8 | 0.92 | 1.32; 0.42 | 30.9; 304 | 43 |
| 496b089e | Admission by bytes; the cache; encoding; holding allocations | 35.7 | 1.29 | 0.29; 0.51 | 12.2; 340 | 10.4 |

Sealing the crowded chunks gained nothing by itself. The waiting writers allocated in the first second, three host links were offered two to five times their rate,
and the bytes were queued before the seal came. Holding the allocations ended that.

## Misses, and what stands in the way

- **Admitted requests under overload.** The slowest 1% are 82 to 99% appends. The uplinks are offered 112 to 135% outwards and drop packets, while inwards they are about half used; so forwarded writes
  appear to lose to read replies. At the full count, refusals began only after 6 s, and the clients had 74% CPU use and 18% steal.
- **The restart at the full count takes 17.6 s,** or 12.6 s from the return of the power. The masters answered after 1.6 s, but at most 41 servers were live until 4.7 s; that pause was not traced.
  Appends resumed at 7 s, and their backlog filled some uplinks until 12 s.
- **Whole files are now refused.** A read of up to 64 MiB is a request, and 40 processes that each start eight together offer 12 s of work. The refusals came within about 0.2 s. The load does not retry,
  so the final pass did not read those files, and its times are not comparable.
- **One host link received 36% of encoding traffic,** and exceeded 25% in three consecutive samples. Its machine had 45 to 86% steal then, and arrivals are counted before the link's queue. So they may have been bunched
  by the machine; that was not shown. The same run had the request of 11.9 s.
- **One rack got 2.6 times its share of new replicas** late in one restart, but of only 150, and 1.3 times its share of the bytes.
- Without the cache, the p99 of shared files rose from 0.35 to 0.39 s to 0.55 to 0.63 s. Earlier runs of the old code had 0.42 to 0.74 s, so this may be noise.

No read returned wrong bytes, no admitted request failed, no node exited, and no live server was declared dead. The final `fsck` found no lost or unavailable file. It reported
six under-replicated files after 0.4.0 at the full count, which were not traced, and none in any other run.

## Distortions

- Disks have no cap and no seeks. The restart is a kill, which keeps unsynced data. No bit was flipped, and no disk was audited. Only the appends of the restart were all read back, as far as time allowed; the mix samples the others.
- The product's thresholds in bytes are not scaled. The clients are outside the racks, and the lost rack has no master.
- Traffic crosses user-space tunnels with one thread for each machine, which used about 90% of a core on the proportional racks under overload. Packets have 16,000 or 60,000 bytes, and TCP uses BBR.
- Shares of links include the headers that frames of 1,500 bytes would have, and what a switch's queue drops. So they can exceed 100%.
- Goodput under overload is compared with the limit of the offered mix. More appends than reads are refused or late, and a read is cheaper, so that share flatters.
- A load process that is still busy when the next load begins is killed, and its pending requests are not counted. That flatters 0.4.0 in the restart, under overload and, at the full count, on shared files.
- No stripe was committed within the 25 s of encoding, by any build, so these runs do not measure its rate. It is paused in the other phases.
- 0.4.0 did better here than in the first table, whose harness and amount of data differed. Compare only within this entry.

## What failed in the harness

- A scale of 1/16 made the tunnels a bottleneck. 0.4.0 had a p99 of 119 s under overload, and that backlog distorted all later phases. Hence the scale of 1/32, and the kill between loads.
- Point-to-point addresses on the links worked on one machine, but not where `arp_ignore` is 1.
- The files grew from 16 to 20 MiB so that their reads would be streams, which are not refused. The limit of a request had meanwhile grown to 64 MiB, so that did not help.
