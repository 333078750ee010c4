# Degraded reads and rebuilds of cold chunks

## Problem

Decoding was built for a rare loss of three copies. With one copy, the loss of one of ten racks makes a tenth of all reads degraded, and every lost byte costs 12 to rebuild. The targets on 30 reference servers are
48 MB/s rebuilt, and 450 MB/s of reads beside that at a p99 under 1 s.

Unless stated, the figures are **simulated** with `parity_benchmark RATE --cold`, with one seed. [Encoding](stripe-read-ahead.md) has its own entry.

## Rebuilds

| Variant | Chunks, MiB | Repair, s | MB/s |
|---|---|---|---|
| Each member goes to a rack that has room for it | 8 | 71 | 28 |
| A member may be one too many in its rack | 8 | 49 | About 30 |
| **The moves that spread those stripes wait for the rebuilds** | 16; 32 | 43; 62 | About 45; 47 |

The rates include the end of the repair, when few tasks are left. In its middle the last row reads 680 MB/s, which rebuilds 56. The rows differ in chunk size too: a task of 8 MiB took 5.0 s instead of its nominal 3.6.

- Nine racks have exactly 18 positions, so the rack of a rebuilt member is fixed. The free positions of a rack are the small difference between its members and their limit, so a slight imbalance gives the
  emptiest rack several times its share. After 20 s only about 11 of 27 servers were rebuilding. A member in a full rack is never worse than an absent one, and its later move costs a twelfth of the rebuild.
- The first attempt names only k sources, those with the most free rate. Reserving on all 16 would limit the repair to 47 MB/s (calculated).
- A task keeps its rate, so it starts only with 70% of the full one. The shared rate queue starts at 30%, and blocked all other rebuilds while it waited for one destination.
- **Not built:** decoding both lost members of a stripe from one read. It would nearly double the rate on ten racks, but a repair task has one destination and one chunk.

### At the size of the scenario

`parity_benchmark 450 --cold --chunk-mib 32 --file-mib 1152 --seconds 900 --seed N` at 91fa47cf converts 36 GiB and rebuilds 180 chunks.

| Seed | Conversion, MB/s | Repair, s | MB/s | p99, ms | Longest read, s |
|---|---|---|---|---|---|
| 1 | 94 | 129 | 46.8 | 656 | 5.0 |
| 2 | 92 | 118 | 51.2 | 713 | 4.9 |
| 3 | 93 | 128 | 47.2 | 682 | 5.1 |

Each run writes 53 to 55 MB/s between its first and last 20 s, in rounds of about 26 chunks. In seed 1 a single chunk was left after 120 s, and prolonged the repair by 7%.
A round takes about 16 s instead of the 14.3 that a link allows. That is the disks' limit: 13 transfers of 32 MiB in windows of 3.4 MiB take 16.4 s of a quarter of a disk's time (calculated).

Larger windows were therefore tried, in the same memory, with 12 GiB in chunks of 16 MiB and no clients. The peak share of a link was 22.5% or less.

| Windows | Repair, s | MB/s |
|---|---|---|
| **As built** | 42 | 47.9 |
| 1.33 times as large | 41 | 48.7 |
| 1.7 times | 41 | 48.3 |

The gain equals the resolution of the measurement, so they were not kept. Raising the rates of the last tasks was not built: it would save a part of one task's time, which matters only in a repair of a few rounds.

## Degraded reads

One decoder would need 0.46 s to receive 13 times 4 MiB, and a quarter of the reads would wait for another (calculated). The client therefore sends 1 MiB to each of four decoders. They choose the same members, so a disk can
merge their reads. It does not hedge, since each attempt reads the whole stripe.

| Variant, at 450 MB/s | p95, ms | p99, ms | Longest, s |
|---|---|---|---|
| Slices of 256 KiB, which is what 16 MiB of buffers allowed | 13,094 | 29,380 | 75 |
| Slices of 1 MiB in 32 MiB, two runs | 348; 422 | 769; 1,000 | 13; 22 |
| **A silent replica is skipped for a whole slice, and the client looks the chunk up again**; with the faster repair | 420 | 749 | 4.9 |

The small slices took four fifths of the disks' time (calculated). The longest waits were reads that began just after the power cut: their token still listed the dead replica, and the decoder waited a second for it before each block.

## Reads with exactly k members

Three of ten racks leave exactly k members of about 60% of the stripes (calculated). No member is then left to check the result, so those reads are retryable until one member has been rebuilt. Such stripes go first, one member each.

The alternative was to have each source match its replica against the committed CRC, and to check the decoder by computing one input again from the output. The verification before the commit has proved that those members agree.
It was rejected, because parity that is wrong despite that verification would reach a client unnoticed. The token would also need the other members' CRCs, and masking them with the cluster key breaks during its rotation.
