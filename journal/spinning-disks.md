# Many streams on a spinning disk

## Problem

With 8 ms seeks and 150 MB/s, 1 MiB takes 7 ms, so a disk that seeks for each frame keeps 47% of its rate. The goal is 70%
with 50 streams, which needs 2.7 MiB per seek.

`spinning_disk_benchmark STREAMS SEED` runs the production code on simulated disks. The model is pessimistic: no elevator,
and every sync is a seek. Files have 64 MiB, and the times include connecting. All figures are **simulated**, with seed 1,
as a percentage of the sequential rate.

## Options

| Design | Write, 10 streams | Write, 50 | Read, 10 | Read, 50 |
|---|---|---|---|---|
| 1 MiB requests | 40 | 34 | 54 | 47 |
| 4 MiB reads once the read-ahead is 8 MiB (chosen) | 40 | 34 | 70 | 68 |
| That, and write batches of 16 MiB instead of 4 | 40 | 34 | 71 | 68 |
| Those, and `chunkserver.memory_limit` of 2 GiB | 47 | 56 | 59 | 66 |
| 4 MiB reads, and no sync while records wait, up to 8 MiB | 42 | 35 | 69 | 68 |
| 4 MiB reads, 16 MiB batches, a write window of at least 8 MiB | 43 | 32 | 69 | 68 |
| 4 MiB frames for all reads and writes | 59 | 23 | 78 | 77 |

The chosen design gives 68% for reads and 34 to 35% for writes with seeds 1, 2 and 3. Short reads keep 1 MiB pieces, which
hedge and fail over sooner; the first 8 MiB or so of each file explain the gap to 77%.

At first every long stream used 4 MiB pieces. One real stream from tmpfs then fell from 4,543, 4,161 and 3,744 MB/s to 2,791,
2,828 and 2,729 in alternating runs on a shared machine, so only streams below 200 MB/s use them.

**Writes miss the goal by half.** A write and its sync are two seeks, so 70% needs 5.3 MiB from each stream at a time, or
265 MiB for 50. The default limit admits 96 MiB, and only more memory helped. Larger frames and windows made 50 streams
worse, probably because a server further down the chain refuses frames that its predecessors have accepted.

Not built: one log per disk for all open replicas, which would make these writes sequential and share their syncs, and
admission that lets a few streams at a time use the whole memory. The second is the cheaper next step.
