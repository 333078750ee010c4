# Few seeks for an append

## Problem

On the emulated spinning disk, 4 MiB appends and concurrent writers moved 0.5 to 1 MiB per seek. A replica synced the frames of
an append as they arrived, each sync committed the file system's journal, and concurrent replicas interleaved on the disk.

## Options

A script appended 4 MiB to each of four files in turn with direct I/O, 40 appends in all, and then read unaligned 4 MiB ranges.
The figures are the counters of `bench/spinning_disk` for one operation, from one run. One seek, the transfer and one flush take 37 ms.

| Layout | ext4: seeks, ms | XFS: seeks, ms | Seeks of a read: ext4, XFS |
|---|---|---|---|
| A write and a sync for each MiB | 12.5, 137 | 8.0, 100 | 1.4, 2.0 |
| One write and one sync | 3.6, 59 | 2.0, 46 | 1.5, 2.0 |
| The same, preallocated | 3.2, 56 | 2.1, 47 | 1.0, 1.0 |
| The same, two files sync together | 2.2, 47 | 1.6, 42 | 1.0, 1.0 |
| The same, four files sync together | 1.7, 42 | 1.4, 39 | 1.0, 1.0 |
| Overwriting a recycled file | 1.0, 37 | 1.0, 37 | 1.0, 1.0 |

Preallocation hardly helps the write: converting an unwritten extent needs the journal too. It helps every later read.

Recycled files reach the limit, but were not built. A growing archive deletes too little to supply them, and writing zeros first
costs more than the journal does. They would also hold another chunk's bytes behind the last record.

## Decision

One write for each append, preallocation, and concurrent `fdatasync` calls, which the file system merges into one commit. Each
file keeps its own call, so an error still reaches its own writer.

Preallocation keeps the file size, so the stored format is unchanged. Truncating to the same size releases it on ext4 and on XFS
(64 MiB to 40 MiB in the script). It grows with the file, so small replicas waste nothing, and it shrinks with the free space.

## Result

`bench/main_job/run.py --servers-per-rack 1 --file-mib 128`, ext4, together with the [scheduler](disk-scheduler.md). One run each
of an `-O1` build on an overloaded machine, so the latencies are only indicative. The roofline of the mix is 312 MB/s.

| Load | Before: disk busy, MiB per seek, p99 | After |
|---|---|---|
| Mix at 167 MB/s | 79%, 0.96, 1.0 s | 60%, 1.72, 0.5 s |
| Mix at 233 MB/s | 95%, 1.14, 1.9 s | 79%, 1.80, 0.8 s |
| 11 writers | 91%, 1.06; 107 MB/s | 75%, 2.10; 118 MB/s |

A wrong guess was that shared syncs would remove most journal commits. Below saturation few syncs meet: a request of the mix costs
74 ms of disk time at 233 MB/s and 71 ms at 290 MB/s, where no sharing gives 75 ms and no journal 58 ms.

## A side effect

`ChunkWriter::IsCongested()` takes `burst_end_ > 0` to mean that a disk has asked for a pause. Marking the frames of one disk write
now sets `burst_end_` with the first frame, so a chain that has sent anything counts as congested, and `WritePipeline` adds no further
chain beside it. One fast sequential stream therefore mostly stays on one chain instead of three. This was found by reading and is not
measured. [Write credits](write-credits.md) have since replaced that test with a flag in the credit.
