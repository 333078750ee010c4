# Where the time goes with 12,000 chunkservers

The first table, before any speed work on release 0.4.0 (918f0438). A model that planned the work on 0.5.0 made the run; this entry
restates its measurements and adds no new ones. **Every figure is of one run**, and [the setup distorts several](#distortions).

## Setup and limits

| Machines | Each has |
|---|---|
| 5 masters | 8 cores |
| 200 racks | 2 cores, 60 real chunkservers, and one link of 60 MB/s |
| 50 clients | 2 cores and 16 teams |

All were virtual machines. TLS and parity were on. Chunks had 16 MiB, heartbeats came every 2 s, and the dead timeout was 30 s. The mixed load was 70% reads and
30% appends of 4 MiB with Poisson arrivals, either on 32 *private* files for each client, or on 1,600 *shared* files with one Zipf distribution.
The server count is the brief's, but the data is far less, and there are half as many racks.

The racks' links, 12 GB/s in all, set each limit:

| Work | Count | Limit |
|---|---|---|
| Store 161 GB | Each byte enters three racks: 483 GB at 12 GB/s | 40 s |
| Read it | Each byte leaves one rack | 14 s |
| Repair 8.8 GB | The dead timeout, then a quarter of the links, evenly spread | 33 s |
| Mixed load | A byte leaves a rack 0.7 + 2 x 0.3 = 1.3 times | 46 MB/s for each rack |

## Phases

*Busy* gives the measured use of the median rack: the busier direction of its link, the CPU share of rackfs, and its disk. It waited for the remainder.
The samples cover each phase as a whole; they were not cut off at the 90% mark.

| Phase | Time / limit, s | Half, 90% and the last had finished, s | Tail, s | Busy: link, CPU, disk | Cause of the tail |
|---|---|---|---|---|---|
| Start | 17 / not counted | Servers: 8, 14, 17 | 3 | Not measured | Waiting for the leader, which registered 800 a second |
| Store | 74 / 40 | Clients: 60, 70, 74 | 4 | 63%, 11%, 5% | Each late client waited for one or two files, with CPU to spare. The cause was not traced |
| Read back | 26 / 14 | Clients: 15, 19, 26 | 7 | 75%, 6%, 6% | Slower machines: the hypervisor took half of the CPU from two of the last four. A third waited for one file |
| Repair of a rack | 70 / 33 | Copies: 39, 57, 69 | 12 | 3% of the repair cap | More work: only 95 pairs of servers held the sources, so one rack sent 377 MB and the median one 17 MB |
| Restart of all, under 60,000 metadata operations/s | 50 / not counted | Servers: 22, 47, 50 | 3 | Not measured | Waiting for the leader, which registered 240 a second. The masters served after 5 s |

## Single requests

| Files, and MB/s offered for each rack | Beside | Median, p99, longest, s | Busy: link, CPU, disk | Waiting for |
|---|---|---|---|---|
| Private, 25 | Nothing | 0.32, 2.1, 8.5 | 55%, 8%, 7% | Sockets: 64 frames queued to send |
| Private, 32 | Nothing | 0.42, 3.0, 8.3 | 72%, 10%, 8% | Not recorded |
| **Private, 25** | **The repair of a rack** | 0.32, **9.6**, 23 | 58%, 10%, 7% | 2,900 frames queued to send, and 590 in the client limiter |
| Private, 25 | Rebalancing and encoding too | 0.46, 21, 49 | 63%, 17%, 9% | 11,400 and 2,700 frames |
| Shared, 15 | Nothing | 0.27, 8.0, 25 | 38%, 10%, 6% | The popular files; 105 refusals |
| Shared, 25 | Nothing | 0.34, 14, 61 | Not recorded | The same; 476 refusals |
| Shared, 25, without the cache | Nothing | 0.40, 4.4, 16 | Not recorded | Not recorded |
| Private, 60 (1.3 times the limit) | Nothing | 3.9, 19, 42 | Full, 18%, 12% | Links and the clients' CPU; no refusal |
| Private, 15 | A silent leader | 0.28, 3.3, 10 | 33%, 7%, 6% | The election |
| Private, 10 | The restart | 0.32, 31, 55 | 17%; 55% in a tenth of the racks | Write credits of the servers that registered first |

All 412,000 completed requests had correct bytes, and no live server was declared dead. Background copies peaked at 23.0% of a rack's link.

## Conclusion

The bulk phases take 1.9 to 2.1 times their limits. The large gap is in the slowest requests, and there the machines wait: the p99 rises 4.6 times beside a repair while the links
stay at 58%. So the speed work must change the coordination, and not the cost of a byte:

1. Admission, the client limiter and the cache each assume that a server has a fixed share of its uplink.
2. Admission counts requests, and not bytes.
3. Placement keeps the servers that it chose during a restart.

## Distortions

- The uplinks were oversubscribed 40 times, and the brief's are 3 times, while requests kept their size. That causes the slow requests beside repair, the absence of refusals and the harm
  of the cache in this form. Related bugs show on the brief's hardware with other triggers.
- The disks of a rack shared a file system that appeared over 90% full. That started 18,000 needless moves and shortened the deletion delay to 3 s. It probably also explains why 99 stripes failed and nine were committed.
- The young cluster used few copysets. For that placement, the documented bound of the repair is about 69 s.
- The hypervisor took 10% of the CPU from the median machine, and over 40% from a tenth. User-space tunnels used more CPU than rackfs.
- Hosts and disks had no cap and no seeks. The restart was a kill, which keeps unsynced data, and no bit was flipped.
- In the run beside rebalancing, 1.2% of the requests named files that did not exist, and are not counted.

[The next table](fleet-runs.md) needs two runs: the full count for the masters, and fewer racks with the brief's proportions for the data path.
