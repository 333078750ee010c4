# Where the time goes, before and after the work on the limits

The output of `run_fleet.py report` for four of the runs in [the comparison](fleet-runs.md), which has the method and the distortions. Of the two proportional pairs, this is the one with the slower new build.

A stored byte enters three racks, and a read byte leaves one; the uplinks then set the limit. A repair's limits include the dead timeout. Use is measured up to the 90% mark, and the machines
waited for the remainder. The waiting requests are a mean over the whole phase and over all servers, by [queue](../docs/monitoring.md#queues); `background_bandwidth` includes scrubbing.

## 12,000 chunkservers, 0.4.0 (918f0438)

| Phase | Time / limit, s | 50%, 90%, last, s | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The last |
|---|---|---|---|---|---|
| start: live servers | 13 | 8, 12, 13 | 0% (0%); 0% (0%); 14% (23%); 2% (19%). 4% (10%) | master leader_work 2363, master rpc_send 10, master paxos_commit 8, disk_thread 7 | The masters answered after 0 s; busiest CPU 31% |
| store: 80.5 GB, 1600 of 1600 files | 46.9 / 20.1 | Clients: 27.6, 30.1, 46.9. Files: 21.8, 25.3, 46.9 | 71% (87%); 12% (14%); 48% (66%); 5% (20%). 32% (43%) | rpc_send 542, write_credit 267, disk_thread 21, rpc_reply 8 | 6 files; the last client had 24% CPU and 3% steal |
| read: 80.5 GB, 1600 of 1600 files | 15.5 / 6.7 | Clients: 8.14, 9.33, 15.5. Files: 5.96, 7.53, 15.5 | 83% (115%); 30% (42%); 26% (42%); 1% (13%). 58% (69%) | rpc_reply 673, disk_thread 5, rpc_admission 5, master paxos_read_index 1 | 36 files; the last client had 34% CPU and 56% steal |
| repair: 1.8 GB, 119 copies | 41 / even spread 31, busiest source rack 35, busiest source server 37, bound 41 | Copies: 31.9, 37.3, 40 | 53% (88%); 27% (34%); 30% (69%); 2% (12%). 39% (45%) | background_bandwidth 1042, rpc_send 415, client_bandwidth 63, rpc_reply 61 | 68 pairs of sources; the busiest rack sent 89 MB, the median 0; all 1.9 GB |
| restart: live servers | 17 | 10, 15, 17 | 23% (70%); 12% (69%); 23% (56%); 2% (11%). 42% (54%) | background_bandwidth 1964, master leader_work 1923, write_credit 841, master paxos_read_index 383 | The masters answered after 1 s; busiest CPU 40% |
| verify: 80.5 GB, 1600 of 1600 files | 20.3 / 6.7 | Clients: 11.5, 13.9, 20.3. Files: 7.34, 10.7, 20.3 | 59% (77%); 25% (35%); 39% (55%); 2% (8%). 52% (65%) | background_bandwidth 2907, rpc_reply 732, rpc_send 379, client_bandwidth 67 | 24 files; the last client had 39% CPU and 43% steal |

| Requests | Offered, completed MB/s | Median, p99, longest, s | p99 of the median client, s | Refused (p99, longest, s); dropped; failed | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The slowest 1% |
|---|---|---|---|---|---|---|---|
| mix | 4628, 4634 | 0.21, 0.919, 3.53 | 0.866 | 0; 0; 0 | 54% (87%); 24% (29%); 31% (64%); 2% (12%). 39% (48%) | background_bandwidth 68, rpc_send 48, rpc_reply 19, disk_thread 10 | 95% appends; 80% arrived from 6 to 28 s; 8% on one client, with 56% steal |
| from the fault to the end of the repair | 4620, 4594 | 0.205, 2.32, 15.3 | 2.28 | 0; 0; 0 | 53% (87%); 27% (33%); 31% (69%); 2% (12%). 39% (46%) | background_bandwidth 1042, rpc_send 415, client_bandwidth 63, rpc_reply 61 | 87% appends; 80% arrived from 30 to 40 s; 4% on one client, with 0% steal |
| from the dead timeout to the end of the repair | 4676, 4585 | 0.209, 4.62, 15.3 | 4.28 | 0; 0; 0 | 55% (84%); 28% (36%); 34% (74%); 2% (10%). 41% (51%) | background_bandwidth 1042, rpc_send 415, client_bandwidth 63, rpc_reply 61 | 89% appends; 80% arrived from 2 to 10 s; 6% on one client, with 0% steal |
| shared | 4843, 4174 | 0.171, 7.71, 32.7 | 7.59 | 3313 (0.089, 0.415); 0; 0 | 39% (64%); 16% (24%); 23% (34%); 1% (7%). 47% (59%) | background_bandwidth 1908, rpc_reply 27, rpc_admission 22, disk_thread 4 | 0% appends; 80% arrived from 4 to 20 s; 5% on one client, with 2% steal |
| shared_without_cache | 4834, 4828 | 0.175, 1.31, 4.29 | 0.534 | 10 (0.082, 0.082); 0; 0 | 40% (88%); 19% (85%); 22% (34%); 1% (6%). 48% (58%) | background_bandwidth 1493, rpc_reply 41, disk_thread 5, master paxos_read_index 2 | 0% appends; 80% arrived from 10 to 22 s; 97% on one client, with 53% steal |
| overload | 12026, 8193 | 3.5, 15.3, 30.7 | 14.7 | 1 (1.59, 1.59); 269; 0 | 135% (157%); 23% (30%); 69% (81%); 5% (17%). 74% (76%) | rpc_reply 3619, rpc_send 2491, background_bandwidth 922, write_credit 516 | 88% appends; 80% arrived from 4 to 10 s; 12% on one client, with 51% steal |
| encoding | 4616, 4543 | 0.273, 6.39, 14.7 | 6.37 | 0; 0; 0 | 68% (88%); 23% (31%); 56% (76%); 3% (14%). 41% (49%) | background_bandwidth 9368, rpc_send 708, rpc_reply 98, client_bandwidth 71 | 97% appends; 80% arrived from 16 to 24 s; 5% on one client, with 1% steal |
| restart | 2044, 2008 | 0.189, 25.9, 46.1 | 25.6 | 574 (11.5, 16.8); 0; 0 | 19% (58%); 12% (73%); 19% (46%); 2% (10%). 37% (47%) | background_bandwidth 1964, master leader_work 1923, write_credit 841, master paxos_read_index 383 | 100% appends; 80% arrived from 12 to 20 s; 5% on one client, with 1% steal |
| after_restart | 2061, 2073 | 0.151, 0.566, 3.64 | 0.556 | 1 (0.015, 0.015); 0; 0 | 24% (55%); 17% (47%); 21% (35%); 2% (9%). 22% (29%) | background_bandwidth 2256, master paxos_read_index 11, rpc_send 9, disk_thread 5 | 99% appends; 80% arrived from 1 to 14 s; 8% on one client, with 0% steal |

- The p99 is 2.52 times that of `mix` from the fault on, and 5.03 times from the dead timeout on.
- Peak of the background copies in one second of `repair`: uplink_in 22.4% (above the cap in 0), uplink_out 25.1% (above the cap in 1), host_in 23.7% (above the cap in 0), host_out 26.9% (above the cap in 1) of 16000 rack-seconds.
- Peak of the background copies in one second of `encoding`: uplink_in 23.5% (above the cap in 0), uplink_out 22.8% (above the cap in 0), host_in 23.6% (above the cap in 0), host_out 23.6% (above the cap in 0) of 4999 rack-seconds.
- At the end of `encoding`: 0 stripes with 0.0 GB, and 405 pending.
- `store`: the busiest rack got 1.2 times its share of 15175 new replicas, and 1.2 times its share of the bytes.
- `mix`: the busiest rack got 2.3 times its share of 8892 new replicas, and 2.3 times its share of the bytes.
- `restart`: the busiest rack got 3.8 times its share of 9733 new replicas, and 4.0 times its share of the bytes.
- `after_restart`: the busiest rack got 3.0 times its share of 2460 new replicas, and 2.8 times its share of the bytes.
- Metadata load through the restart, from 50 clients: 59974 operations/s, 0 errors, longest wait 9.2 s.
- Records of the restart that were read back: 12010; failed: 0.
- fsck: {'is_complete': True, 'checked_files': 1601, 'checked_bytes': 371967659984, 'bytes_without_parity': 371967659984, 'recoverable_files': 0, 'under_replicated_files': 6, 'unavailable_files': 0, 'lost_files': 0}
- Most dead servers: 60; the lost rack has 60.
- Nodes that exited: []
- Load processes by exit status; -9 means that requests remained pending, which the table omits: {'shared -9': 32, 'before_restart -9': 16, 'mix -9': 1}
- 255 machines; the last was ready at -36 s. Steal in % (median, 90%, highest): 2.44, 8.84, 45.2.

## 12,000 chunkservers, e0f42475

| Phase | Time / limit, s | 50%, 90%, last, s | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The last |
|---|---|---|---|---|---|
| start: live servers | 9 | 6, 8, 9 | 0% (0%); 0% (0%); 25% (38%); 2% (19%). 4% (12%) | master leader_work 958, master leader_background 22, master rpc_send 16, disk_thread 12 | The masters answered after 0 s; busiest CPU 32% |
| store: 80.5 GB, 1600 of 1600 files | 39.9 / 20.1 | Clients: 27.6, 32.1, 39.9. Files: 22.5, 25.5, 39.9 | 68% (78%); 11% (14%); 50% (62%); 4% (18%). 31% (42%) | rpc_send 497, write_credit 293, disk_thread 38, rpc_reply 15 | 5 files; the last client had 29% CPU and 2% steal |
| read: 80.5 GB, 1600 of 1600 files | 10.8 / 6.7 | Clients: 8.7, 9.89, 10.8. Files: 6.28, 7.79, 10.8 | 78% (118%); 28% (36%); 27% (40%); 1% (30%). 60% (71%) | rpc_reply 703, disk_thread 6, rpc_admission 5, background_bandwidth 1 | 5 files; the last client had 56% CPU and 8% steal |
| repair: 1.8 GB, 119 copies | 36 / even spread 31, busiest source rack 32, busiest source server 33, bound 36 | Copies: 31.7, 33.7, 36.1 | 54% (74%); 20% (24%); 34% (51%); 2% (15%). 39% (50%) | background_bandwidth 464, rpc_send 39, rpc_reply 11, disk_thread 11 | 74 pairs of sources; the busiest rack sent 53 MB, the median 0; all 1.9 GB |
| restart: live servers | 13 | 9, 13, 13 | 33% (53%); 15% (22%); 32% (47%); 3% (10%). 45% (52%) | master leader_work 1629, background_bandwidth 1277, master paxos_read_index 498, master query_fairness 203 | The masters answered after 2 s; busiest CPU 39% |
| verify: 80.5 GB, 1598 of 1600 files | 15.2 / 6.7 | Clients: 8.53, 10.1, 15.2. Files: 6.18, 7.64, 15.2 | 79% (127%); 28% (37%); 29% (44%); 2% (18%). 54% (64%) | background_bandwidth 1707, rpc_reply 473, disk_thread 4, rpc_admission 3 | 35 files; the last client had 36% CPU and 54% steal |

| Requests | Offered, completed MB/s | Median, p99, longest, s | p99 of the median client, s | Refused (p99, longest, s); dropped; failed | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The slowest 1% |
|---|---|---|---|---|---|---|---|
| mix | 4608, 4609 | 0.194, 0.719, 1.79 | 0.719 | 0; 0; 0 | 54% (64%); 20% (25%); 33% (53%); 2% (12%). 40% (51%) | rpc_send 44, background_bandwidth 29, rpc_reply 18, disk_thread 10 | 97% appends; 80% arrived from 7 to 27 s; 4% on one client, with 21% steal |
| from the fault to the end of the repair | 4618, 4620 | 0.187, 0.706, 2.16 | 0.703 | 0; 0; 0 | 54% (75%); 20% (24%); 34% (52%); 2% (15%). 39% (49%) | background_bandwidth 464, rpc_send 39, rpc_reply 11, disk_thread 11 | 99% appends; 80% arrived from 2 to 33 s; 4% on one client, with 14% steal |
| from the dead timeout to the end of the repair | 4603, 4640 | 0.188, 0.726, 2.01 | 0.688 | 0; 0; 0 | 56% (77%); 21% (28%); 34% (56%); 3% (21%). 40% (49%) | background_bandwidth 464, rpc_send 39, rpc_reply 11, disk_thread 11 | 100% appends; 80% arrived from 0 to 6 s; 7% on one client, with 4% steal |
| shared | 4826, 4829 | 0.164, 0.369, 0.795 | 0.344 | 1 (0.02, 0.02); 0; 0 | 42% (73%); 20% (37%); 22% (34%); 1% (5%). 48% (60%) | background_bandwidth 827, rpc_reply 30, disk_thread 4, master paxos_read_index 3 | 0% appends; 80% arrived from 5 to 21 s; 13% on one client, with 26% steal |
| shared_without_cache | 4792, 4792 | 0.169, 0.915, 3.67 | 0.458 | 1 (0.024, 0.024); 0; 0 | 41% (92%); 19% (84%); 22% (37%); 1% (7%). 47% (59%) | background_bandwidth 966, rpc_reply 37, disk_thread 5, master paxos_read_index 4 | 0% appends; 80% arrived from 4 to 18 s; 100% on one client, with 54% steal |
| overload | 11957, 8487 | 2.66, 12.5, 28.1 | 12.2 | 4680 (5.25, 6.97); 0; 0 | 135% (159%); 22% (27%); 66% (79%); 5% (14%). 74% (77%) | rpc_reply 3179, rpc_send 1770, background_bandwidth 565, write_credit 362 | 82% appends; 80% arrived from 4 to 8 s; 7% on one client, with 21% steal |
| encoding | 4597, 4658 | 0.257, 1.23, 4.41 | 1.17 | 9 (0.15, 0.15); 0; 0 | 68% (84%); 20% (25%); 55% (73%); 4% (17%). 41% (49%) | background_bandwidth 5223, rpc_send 432, disk_thread 53, rpc_reply 52 | 90% appends; 80% arrived from 4 to 18 s; 17% on one client, with 55% steal |
| restart | 2004, 2004 | 0.176, 12.7, 17.6 | 12.7 | 1 (0.052, 0.052); 0; 0 | 24% (36%); 13% (15%); 23% (33%); 2% (8%). 38% (48%) | master leader_work 1629, background_bandwidth 1277, master paxos_read_index 498, master query_fairness 203 | 100% appends; 80% arrived from 12 to 15 s; 4% on one client, with 2% steal |
| after_restart | 2039, 2044 | 0.146, 0.417, 0.71 | 0.396 | 0; 0; 0 | 24% (38%); 14% (18%); 22% (35%); 2% (9%). 23% (30%) | background_bandwidth 1548, master paxos_read_index 21, master paxos_commit 6, rpc_send 6 | 87% appends; 80% arrived from 1 to 18 s; 19% on one client, with 53% steal |

- The p99 is 0.98 times that of `mix` from the fault on, and 1.01 times from the dead timeout on.
- Peak of the background copies in one second of `repair`: uplink_in 22.5% (above the cap in 0), uplink_out 22.2% (above the cap in 0), host_in 23.6% (above the cap in 0), host_out 23.7% (above the cap in 0) of 16000 rack-seconds.
- Peak of the background copies in one second of `encoding`: uplink_in 23.2% (above the cap in 0), uplink_out 18.7% (above the cap in 0), host_in 23.4% (above the cap in 0), host_out 2.8% (above the cap in 0) of 4997 rack-seconds.
- At the end of `encoding`: 0 stripes with 0.0 GB, and 387 pending.
- `store`: the busiest rack got 1.1 times its share of 16376 new replicas, and 1.2 times its share of the bytes.
- `mix`: the busiest rack got 1.4 times its share of 8953 new replicas, and 1.5 times its share of the bytes.
- `restart`: the busiest rack got 1.9 times its share of 10142 new replicas, and 2.0 times its share of the bytes.
- `after_restart`: the busiest rack got 1.5 times its share of 2471 new replicas, and 1.7 times its share of the bytes.
- Metadata load through the restart, from 50 clients: 59944 operations/s, 0 errors, longest wait 9.9 s.
- Records of the restart that were read back: 13187; failed: 0.
- fsck: {'is_complete': True, 'is_parity_verified': False, 'checked_files': 1601, 'checked_bytes': 362987655120, 'bytes_without_parity': 362987655120, 'recoverable_files': 0, 'under_replicated_files': 0, 'unavailable_files': 0, 'lost_files': 0}
- Most dead servers: 60; the lost rack has 60.
- Nodes that exited: []
- Load processes by exit status; -9 means that requests remained pending, which the table omits: {'before_restart -9': 1}
- 255 machines; the last was ready at -12 s. Steal in % (median, 90%, highest): 2.18, 7.73, 28.4.

## 450 chunkservers, 0.4.0 (918f0438)

| Phase | Time / limit, s | 50%, 90%, last, s | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The last |
|---|---|---|---|---|---|
| start: live servers | 1 | 1, 1, 1 | 0% (0%); 0% (0%); 35% (50%); 8% (18%). 1% (6%) | master leader_work 15, master rpc_send 2, master leader_background 2, master paxos_commit 1 | The masters answered after 1 s; busiest CPU 52% |
| store: 6.7 GB, 320 of 320 files | 50.6 / 34.4 | Clients: 44.1, 49.4, 50.6. Files: 37.5, 41.9, 50.6 | 77% (84%); 67% (72%); 35% (50%); 5% (10%). 11% (14%) | write_credit 372, rpc_send 18, disk_thread 1 | 1 files; the last client had 13% CPU and 6% steal |
| read: 6.7 GB, 320 of 320 files | 16.6 / 11.5 | Clients: 14.6, 16.4, 16.6. Files: 11.3, 13.8, 16.6 | 87% (112%); 94% (100%); 20% (29%); 0% (1%). 18% (22%) | rpc_reply 73 | 1 files; the last client had 22% CPU and 36% steal |
| repair: 1.7 GB, 369 copies | 33 / even spread 28, busiest source rack 28, busiest source server 25, bound 40 | Copies: 29.5, 31.2, 33.2 | 71% (74%); 48% (51%); 35% (47%); 14% (31%). 17% (23%) | background_bandwidth 84, disk 9, master paxos_read_index 3, master paxos_commit 2 | 244 pairs of sources; the busiest rack sent 137 MB, the median 132; all 1.8 GB |
| restart: live servers | 2 | 2, 2, 2 | 78% (117%); 64% (145%); 56% (72%); 16% (28%). 36% (43%) | master leader_work 74, rpc_send 61, master paxos_read_index 10, master rpc_send 6 | The masters answered after 1 s; busiest CPU 66% |
| verify: 6.7 GB, 320 of 320 files | 17.7 / 12.3 | Clients: 16.7, 17.6, 17.7. Files: 12.5, 14.6, 17.7 | 78% (92%); 88% (95%); 32% (39%); 4% (9%). 19% (23%) | rpc_reply 216, client_bandwidth 87, background_bandwidth 67, master leader_work 4 | 1 files; the last client had 19% CPU and 7% steal |

| Requests | Offered, completed MB/s | Median, p99, longest, s | p99 of the median client, s | Refused (p99, longest, s); dropped; failed | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The slowest 1% |
|---|---|---|---|---|---|---|---|
| mix | 225, 225 | 0.055, 0.321, 1.68 | 0.321 | 0; 0; 0 | 57% (65%); 43% (45%); 28% (36%); 13% (46%). 18% (23%) | master paxos_read_index 8, master paxos_commit 4, disk_thread 2, rpc_send 1 | 100% appends; 80% arrived from 5 to 27 s; 15% on one client, with 9% steal |
| from the fault to the end of the repair | 225, 225 | 0.048, 0.268, 1.37 | 0.265 | 0; 0; 0 | 70% (73%); 48% (50%); 35% (47%); 14% (30%). 17% (22%) | background_bandwidth 84, disk 9, master paxos_read_index 3, master paxos_commit 2 | 100% appends; 80% arrived from 0 to 26 s; 14% on one client, with 39% steal |
| from the dead timeout to the end of the repair | 223, 223 | 0.049, 0.268, 0.683 | 0.264 | 0; 0; 0 | 78% (81%); 51% (54%); 39% (53%); 15% (23%). 17% (22%) | background_bandwidth 84, disk 9, master paxos_read_index 3, master paxos_commit 2 | 100% appends; 80% arrived from 2 to 13 s; 17% on one client, with 32% steal |
| shared | 293, 273 | 0.055, 1.34, 5.01 | 1.31 | 3438 (0.189, 0.585); 0; 0 | 56% (69%); 50% (60%); 27% (38%); 1% (3%). 27% (32%) | master paxos_read_index 5, disk_thread 1, rpc_send 1 | 0% appends; 80% arrived from 4 to 21 s; 20% on one client, with 59% steal |
| shared_without_cache | 293, 293 | 0.044, 0.388, 3.47 | 0.392 | 137 (0.153, 0.163); 0; 0 | 57% (69%); 71% (99%); 25% (31%); 1% (2%). 25% (28%) | master paxos_read_index 7 | 0% appends; 80% arrived from 5 to 24 s; 12% on one client, with 6% steal |
| overload | 582, 307 | 4.96, 31.3, 36.1 | 31.2 | 1337 (3.29, 4.95); 17704; 0 | 97% (114%); 69% (85%); 79% (83%); 14% (26%). 48% (56%) | rpc_send 289, write_credit 73, rpc_reply 33, master paxos_read_index 14 | 100% appends; 80% arrived from 3 to 7 s; 16% on one client, with 49% steal |
| encoding | 224, 225 | 0.055, 0.269, 0.605 | 0.264 | 0; 0; 0 | 64% (73%); 47% (51%); 37% (45%); 13% (31%). 20% (23%) | background_bandwidth 1007, disk 380, rpc_send 17, master paxos_read_index 5 | 100% appends; 80% arrived from 4 to 21 s; 16% on one client, with 44% steal |
| restart | 113, 112 | 0.111, 12, 35.1 | 11.7 | 98 (6.58, 6.58); 0; 0 | 34% (47%); 55% (134%); 28% (37%); 7% (18%). 17% (21%) | master leader_work 74, rpc_send 61, master paxos_read_index 10, master rpc_send 6 | 100% appends; 80% arrived from 8 to 16 s; 19% on one client, with 8% steal |
| after_restart | 112, 113 | 0.05, 2.68, 20 | 2.43 | 38 (0.259, 0.259); 0; 0 | 31% (55%); 57% (194%); 25% (31%); 6% (13%). 13% (20%) | master paxos_read_index 5, master paxos_commit 2, rpc_send 1, disk_thread 1 | 100% appends; 80% arrived from 1 to 15 s; 17% on one client, with 1% steal |

- The p99 is 0.83 times that of `mix` from the fault on, and 0.83 times from the dead timeout on.
- Peak of the background copies in one second of `repair`: uplink_in 23.1% (above the cap in 0), uplink_out 23.1% (above the cap in 0), host_in 23.1% (above the cap in 0), host_out 23.0% (above the cap in 0) of 750 rack-seconds.
- Peak of the background copies in one second of `encoding`: uplink_in 20.6% (above the cap in 0), uplink_out 22.1% (above the cap in 0), host_in 23.2% (above the cap in 0), host_out 23.1% (above the cap in 0) of 375 rack-seconds.
- At the end of `encoding`: 0 stripes with 0.0 GB, and 137 pending.
- `store`: the busiest rack got 1.1 times its share of 2815 new replicas, and 1.1 times its share of the bytes.
- `mix`: the busiest rack got 1.1 times its share of 2389 new replicas, and 1.1 times its share of the bytes.
- `restart`: the busiest rack got 1.8 times its share of 4844 new replicas, and 1.7 times its share of the bytes.
- `after_restart`: the busiest rack got 2.2 times its share of 289 new replicas, and 1.6 times its share of the bytes.
- Metadata load through the restart, from 10 clients: 2233 operations/s, 0 errors, longest wait 6.6 s.
- Records of the restart that were read back: 11914; failed: 0.
- fsck: {'is_complete': True, 'checked_files': 321, 'checked_bytes': 18094098448, 'bytes_without_parity': 18094098448, 'recoverable_files': 0, 'under_replicated_files': 0, 'unavailable_files': 0, 'lost_files': 0}
- Most dead servers: 30; the lost rack has 30.
- Nodes that exited: []
- Load processes by exit status; -9 means that requests remained pending, which the table omits: {'overload -9': 11, 'before_restart -9': 1}
- 30 machines; the last was ready at -4 s. Steal in % (median, 90%, highest): 8.12, 15.8, 22.

## 450 chunkservers, 80e6bb05

| Phase | Time / limit, s | 50%, 90%, last, s | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The last |
|---|---|---|---|---|---|
| start: live servers | 1 | 1, 1, 1 | 0% (0%); 0% (0%); 0% (0%); 0% (0%). 0% (0%) | master rpc_send 3, master leader_work 2, master leader_background 2, master paxos_commit 2 | The masters answered after 1 s; busiest CPU 39% |
| store: 6.7 GB, 320 of 320 files | 50.0 / 34.4 | Clients: 48.1, 49.6, 50. Files: 38.9, 46.3, 50 | 78% (87%); 75% (80%); 34% (42%); 7% (14%). 13% (16%) | write_credit 380, rpc_send 23, disk_thread 2 | 2 files; the last client had 13% CPU and 13% steal |
| read: 6.7 GB, 315 of 320 files | 17.9 / 11.5 | Clients: 14.7, 15.7, 17.9. Files: 11.2, 13.1, 17.9 | 93% (115%); 90% (101%); 21% (29%); 1% (2%). 18% (23%) | rpc_reply 86, master rpc_send 1, disk_thread 1 | 2 files; the last client had 17% CPU and 5% steal |
| repair: 1.7 GB, 364 copies | 34 / even spread 28, busiest source rack 28, busiest source server 27, bound 40 | Copies: 29.5, 31.6, 34.1 | 73% (76%); 49% (51%); 35% (48%); 18% (49%). 18% (22%) | background_bandwidth 86, disk 8, master paxos_read_index 4, disk_thread 2 | 245 pairs of sources; the busiest rack sent 136 MB, the median 131; all 1.8 GB |
| restart: live servers | 2 | 2, 2, 2 | 80% (112%); 43% (65%); 47% (55%); 6% (23%). 30% (36%) | rpc_send 48, master leader_work 40, master paxos_read_index 16, master paxos_commit 10 | The masters answered after 1 s; busiest CPU 68% |
| verify: 6.7 GB, 277 of 320 files | 14.9 / 12.3 | Clients: 13.5, 13.8, 14.9. Files: 10.5, 12.3, 14.9 | 100% (125%); 93% (98%); 27% (34%); 3% (7%). 20% (24%) | background_bandwidth 118, rpc_reply 48, master leader_work 2, disk 1 | 1 files; the last client had 22% CPU and 29% steal |

| Requests | Offered, completed MB/s | Median, p99, longest, s | p99 of the median client, s | Refused (p99, longest, s); dropped; failed | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The slowest 1% |
|---|---|---|---|---|---|---|---|
| mix | 224, 224 | 0.051, 0.257, 1.19 | 0.257 | 0; 0; 0 | 54% (61%); 40% (44%); 28% (36%); 13% (33%). 18% (24%) | master paxos_read_index 4, master paxos_commit 2, disk_thread 1, rpc_send 1 | 99% appends; 80% arrived from 8 to 29 s; 14% on one client, with 27% steal |
| from the fault to the end of the repair | 224, 224 | 0.054, 0.383, 1.94 | 0.387 | 0; 0; 0 | 72% (76%); 48% (51%); 35% (47%); 18% (48%). 18% (22%) | background_bandwidth 86, disk 8, master paxos_read_index 4, disk_thread 2 | 100% appends; 80% arrived from 1 to 24 s; 14% on one client, with 10% steal |
| from the dead timeout to the end of the repair | 224, 224 | 0.059, 0.394, 1.39 | 0.392 | 0; 0; 0 | 79% (85%); 52% (56%); 38% (54%); 18% (43%). 18% (23%) | background_bandwidth 86, disk 8, master paxos_read_index 4, disk_thread 2 | 100% appends; 80% arrived from 1 to 12 s; 16% on one client, with 8% steal |
| shared | 291, 292 | 0.049, 0.26, 1.64 | 0.223 | 20 (0.061, 0.061); 0; 0 | 55% (72%); 63% (79%); 23% (26%); 1% (3%). 24% (27%) | master paxos_read_index 5, disk_thread 1 | 0% appends; 80% arrived from 4 to 17 s; 36% on one client, with 50% steal |
| shared_without_cache | 293, 292 | 0.045, 0.554, 2.68 | 0.532 | 187 (0.159, 0.185); 0; 0 | 51% (73%); 69% (100%); 25% (28%); 1% (2%). 24% (29%) | master paxos_read_index 6 | 0% appends; 80% arrived from 6 to 21 s; 15% on one client, with 51% steal |
| overload | 586, 352 | 0.753, 8.62, 31.3 | 6.83 | 33134 (0.99, 2.97); 0; 0 | 112% (138%); 70% (82%); 67% (81%); 16% (41%). 42% (46%) | rpc_send 151, rpc_reply 33, disk_thread 15, master paxos_read_index 14 | 99% appends; 80% arrived from 3 to 14 s; 24% on one client, with 6% steal |
| encoding | 226, 226 | 0.053, 0.285, 0.713 | 0.282 | 0; 0; 0 | 66% (77%); 47% (50%); 38% (52%); 14% (44%). 18% (23%) | background_bandwidth 2042, disk 382, rpc_send 18, master paxos_read_index 6 | 96% appends; 80% arrived from 7 to 21 s; 15% on one client, with 24% steal |
| restart | 113, 113 | 0.101, 7.55, 9.23 | 7.56 | 0; 0; 0 | 35% (37%); 29% (31%); 22% (29%); 7% (25%). 19% (22%) | rpc_send 48, master leader_work 40, master paxos_read_index 16, master paxos_commit 10 | 99% appends; 80% arrived from 8 to 9 s; 13% on one client, with 2% steal |
| after_restart | 112, 112 | 0.04, 0.203, 0.45 | 0.203 | 0; 0; 0 | 28% (36%); 27% (32%); 19% (26%); 6% (38%). 12% (19%) | master paxos_read_index 1, disk_thread 1, master paxos_commit 1 | 92% appends; 80% arrived from 0 to 17 s; 14% on one client, with 12% steal |

- The p99 is 1.49 times that of `mix` from the fault on, and 1.53 times from the dead timeout on.
- Peak of the background copies in one second of `repair`: uplink_in 23.2% (above the cap in 0), uplink_out 23.2% (above the cap in 0), host_in 23.3% (above the cap in 0), host_out 23.0% (above the cap in 0) of 750 rack-seconds.
- Peak of the background copies in one second of `encoding`: uplink_in 15.3% (above the cap in 0), uplink_out 14.7% (above the cap in 0), host_in 23.5% (above the cap in 0), host_out 20.4% (above the cap in 0) of 375 rack-seconds.
- At the end of `encoding`: 0 stripes with 0.0 GB, and 115 pending.
- `store`: the busiest rack got 1.1 times its share of 3145 new replicas, and 1.1 times its share of the bytes.
- `mix`: the busiest rack got 1.0 times its share of 2283 new replicas, and 1.1 times its share of the bytes.
- `restart`: the busiest rack got 1.1 times its share of 4545 new replicas, and 1.2 times its share of the bytes.
- `after_restart`: the busiest rack got 1.7 times its share of 222 new replicas, and 1.6 times its share of the bytes.
- Metadata load through the restart, from 10 clients: 2238 operations/s, 0 errors, longest wait 6.2 s.
- Records of the restart that were read back: 12252; failed: 0.
- fsck: {'is_complete': True, 'is_parity_verified': False, 'checked_files': 321, 'checked_bytes': 16994404368, 'bytes_without_parity': 16994404368, 'recoverable_files': 0, 'under_replicated_files': 0, 'unavailable_files': 0, 'lost_files': 0}
- Most dead servers: 30; the lost rack has 30.
- Nodes that exited: []
- Load processes by exit status; -9 means that requests remained pending, which the table omits: {}
- 30 machines; the last was ready at -21 s. Steal in % (median, 90%, highest): 8.06, 21.4, 31.7.

## 12,000 chunkservers, 6ce9c7e1

| Phase | Time / limit, s | 50%, 90%, last, s | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The last |
|---|---|---|---|---|---|
| start: live servers | 15 | 8, 14, 15 | 0% (0%); 0% (0%); 14% (37%); 2% (36%). 4% (8%) | master leader_work 2317, master leader_background 54, master rpc_send 32, master paxos_commit 23 | The masters answered after 3 s; busiest CPU 27% |
| store: 80.5 GB, 1600 of 1600 files | 63.3 / 20.1 | Clients: 27.3, 36.4, 63.3. Files: 22.4, 25.3, 63.3 | 60% (70%); 10% (13%); 43% (61%); 3% (15%). 27% (39%) | master leader_work 1460, rpc_send 564, write_credit 293, disk_thread 31 | 5 files; the last client had 21% CPU and 6% steal |
| read: 80.5 GB, 1599 of 1600 files | 13.2 / 6.7 | Clients: 8.78, 10.9, 13.2. Files: 7.62, 9.83, 13.2 | 84% (109%); 26% (34%); 27% (55%); 1% (12%). 61% (76%) | master leader_work 3200, rpc_reply 601, disk_thread 6, rpc_send 3 | 49 files; the last client had 45% CPU and 43% steal |
| repair: 1.7 GB, 114 copies | 34 / even spread 31, busiest source rack 32, busiest source server 33, bound 35 | Copies: 31.6, 32.8, 34 | 55% (67%); 20% (24%); 32% (70%); 3% (14%). 38% (55%) | master leader_work 8304, background_bandwidth 447, rpc_send 43, rpc_reply 14 | 80 pairs of sources; the busiest rack sent 35 MB, the median 0; all 1.8 GB |
| restart: live servers | 20 | 12, 18, 20 | 31% (62%); 15% (27%); 28% (62%); 3% (12%). 43% (71%) | master leader_work 3360, background_bandwidth 1324, master paxos_read_index 598, master query_fairness 416 | The masters answered after 3 s; busiest CPU 40% |
| verify: 80.5 GB, 1600 of 1600 files | 14.9 / 6.7 | Clients: 8.58, 10.2, 14.9. Files: 6.82, 9.4, 14.9 | 83% (112%); 28% (39%); 32% (59%); 3% (18%). 57% (75%) | master leader_work 2288, background_bandwidth 1769, rpc_reply 440, disk_thread 8 | 96 files; the last client had 44% CPU and 47% steal |

| Requests | Offered, completed MB/s | Median, p99, longest, s | p99 of the median client, s | Refused (p99, longest, s); dropped; failed | Median (busiest) rack: uplink; its busiest host; CPU; disk. Clients' CPU | Mean count of waiting requests | The slowest 1% |
|---|---|---|---|---|---|---|---|
| mix | 4581, 4593 | 0.208, 0.851, 2.08 | 0.843 | 1 (0.253, 0.253); 0; 0 | 53% (67%); 20% (24%); 31% (68%); 2% (17%). 39% (51%) | master leader_work 4814, rpc_send 48, background_bandwidth 27, rpc_reply 18 | 100% appends; 80% arrived from 4 to 26 s; 4% on one client, with 4% steal |
| from the fault to the end of the repair | 4584, 4579 | 0.203, 0.859, 4.17 | 0.837 | 9 (0.196, 0.196); 0; 0 | 54% (66%); 20% (24%); 32% (68%); 2% (15%). 38% (55%) | master leader_work 8304, background_bandwidth 447, rpc_send 43, rpc_reply 14 | 97% appends; 80% arrived from 4 to 32 s; 5% on one client, with 17% steal |
| from the dead timeout to the end of the repair | 4628, 4637 | 0.211, 0.901, 1.52 | 0.837 | 2 (0.042, 0.042); 0; 0 | 58% (81%); 22% (34%); 34% (76%); 3% (19%). 38% (60%) | master leader_work 8304, background_bandwidth 447, rpc_send 43, rpc_reply 14 | 88% appends; 80% arrived from 0 to 3 s; 18% on one client, with 40% steal |
| shared | 4802, 4793 | 0.18, 2.74, 7.98 | 0.371 | 21 (2.06, 2.06); 0; 0 | 42% (82%); 20% (35%); 22% (39%); 1% (8%). 46% (71%) | master leader_work 10864, background_bandwidth 737, rpc_reply 51, disk_thread 6 | 0% appends; 80% arrived from 6 to 24 s; 76% on one client, with 25% steal |
| shared_without_cache | 4803, 4759 | 0.182, 2.98, 9.45 | 0.478 | 71 (0.462, 0.462); 0; 0 | 42% (87%); 20% (84%); 22% (39%); 1% (14%). 46% (71%) | background_bandwidth 947, rpc_reply 62, disk_thread 9, master paxos_read_index 4 | 0% appends; 80% arrived from 9 to 24 s; 53% on one client, with 19% steal |
| overload | 11779, 7234 | 4.16, 15.6, 33.2 | 14.4 | 5114 (7.31, 14.9); 542; 0 | 133% (157%); 21% (28%); 63% (80%); 4% (25%). 74% (76%) | rpc_reply 4858, rpc_send 1640, master leader_work 737, background_bandwidth 545 | 65% appends; 80% arrived from 3 to 7 s; 15% on one client, with 26% steal |
| encoding | 4647, 4688 | 0.322, 2.3, 8.48 | 1.61 | 11 (0.563, 0.563); 0; 0 | 72% (86%); 19% (25%); 62% (80%); 4% (15%). 41% (67%) | background_bandwidth 5486, rpc_send 619, master leader_work 533, rpc_reply 120 | 52% appends; 80% arrived from 4 to 18 s; 44% on one client, with 53% steal |
| restart | 2041, 2045 | 0.22, 12.5, 28.2 | 12.3 | 3 (0.207, 0.207); 0; 0 | 24% (40%); 13% (16%); 22% (48%); 2% (10%). 37% (62%) | master leader_work 3360, background_bandwidth 1324, master paxos_read_index 598, master query_fairness 416 | 96% appends; 80% arrived from 12 to 15 s; 7% on one client, with 24% steal |
| after_restart | 2005, 2007 | 0.156, 0.739, 1.82 | 0.61 | 0; 0; 0 | 23% (39%); 14% (18%); 21% (54%); 2% (15%). 24% (42%) | background_bandwidth 1519, master paxos_read_index 67, master paxos_commit 12, disk_thread 9 | 64% appends; 80% arrived from 2 to 19 s; 36% on one client, with 26% steal |

- The p99 is 1.01 times that of `mix` from the fault on, and 1.06 times from the dead timeout on.
- Peak of the background copies in one second of `repair`: uplink_in 22.2% (above the cap in 0), uplink_out 22.5% (above the cap in 0), host_in 23.3% (above the cap in 0), host_out 23.3% (above the cap in 0) of 15999 rack-seconds.
- Peak of the background copies in one second of `encoding`: uplink_in 22.9% (above the cap in 0), uplink_out 20.1% (above the cap in 0), host_in 22.0% (above the cap in 0), host_out 2.1% (above the cap in 0) of 4974 rack-seconds.
- At the end of `encoding`: 0 stripes with 0.0 GB, and 390 pending.
- `store`: the busiest rack got 1.1 times its share of 16145 new replicas, and 1.2 times its share of the bytes.
- `mix`: the busiest rack got 1.5 times its share of 8661 new replicas, and 1.5 times its share of the bytes.
- `restart`: the busiest rack got 2.1 times its share of 10118 new replicas, and 1.9 times its share of the bytes.
- `after_restart`: the busiest rack got 1.6 times its share of 2449 new replicas, and 1.6 times its share of the bytes.
- Metadata load through the restart, from 50 clients: 59618 operations/s, 22554 errors, longest wait 11.7 s.
- Records of the restart that were read back: 13211; failed: 0.
- fsck: {'is_complete': True, 'is_parity_verified': False, 'checked_files': 1601, 'checked_bytes': 362371092752, 'bytes_without_parity': 362371092752, 'recoverable_files': 0, 'under_replicated_files': 60, 'unavailable_files': 0, 'lost_files': 0}
- Most dead servers: 60; the lost rack has 60.
- Nodes that exited: []
- Load processes by exit status; -9 means that requests remained pending, which the table omits: {'metadata 1': 46, 'before_restart -9': 11, 'shared_without_cache -9': 1}
- 255 machines; the last was ready at -48 s. Steal in % (median, 90%, highest): 2.61, 12.7, 36.7.
