# The cost of the file system's journal

## Problem

A durable append of 4 MiB needs one seek, the transfer and one flush: 37 ms on the reference disk. On ext4 it takes 56 ms, because its sync also commits the journal.
[Shared syncs](group-commit.md) recover part of that under load, but delay the append. The degraded goodput of 560 MB/s was not shown with files of 1 GiB.

## Options

`bench/spinning_disk/layouts.py`, one run each. Cells are the disk's modelled time for an append in ms, with 1, 2 and 4 appends for each sync.
The last column is the median latency of a single append beside 0, 1 and 2 readers.

| File system | Growing files (today) | Reused files | One shared container | Zero-filled first | Latency, ms |
|---|---|---|---|---|---|
| ext4 | 56, 46, 41 | 37, 36, 36 | 54, 41, 35 | 67, 67, 66 | 55, 126, 198 |
| ext4, `-O fast_commit` | 47, 41, 39 | 43, 41, 38 | 46, 38, 33 | 72, 70, 69 | 47, 118, 190 |
| ext4, `data=writeback,journal_async_commit` | 46, 41, 38 | 37, 36, 36 | 45, 37, 32 | 66, 66, 66 | 46, 81, 117 |
| ext4, journal on flash | 37, 36, 36 | 37, 36, 36 | 37, 32, 30 | 66, 65, 65 | 38, 73, 109 |
| XFS | 47, 38, 33 | 37, 36, 37 | 46, 37, 33 | 66, 66, 66 | 47, 118, 190 |
| XFS, log on flash | 37, 32, 30 | 37, 36, 37 | 37, 32, 30 | 66, 65, 65 | 38, 110, 181 |

`DISK_FLASH_JOURNAL`, `DISK_FORMAT_OPTIONS` and `DISK_MOUNT_OPTIONS` select these for the script and for `run.py`. The script does not preallocate its growing files, and XFS
interleaves them, which saves write seeks that later reads pay for. Its column "fully sized" (47, 42, 39 on XFS) is closer to what a chunkserver gets.

## The main job

`run.py --file-mib 1024 --degraded RATE` at c7e949f4, one run each. **The three ran at the same time and waited 180 s for their host's CPU**, so they compare only with each other.

| File system | Offered MB/s | p50, p99, ms | Refused | Disks busy | MiB per seek | Repair; bound, s |
|---|---|---|---|---|---|---|
| ext4 | 560 | 458, 1,399 | 1.3% | 90% | 2.85 | 169; 175 |
| XFS | 560 | 348, 1,220 | 0.4% | 88% | 3.17 | 167; 170 |
| ext4, journal on flash | 600 | 401, 1,355 | 1.0% | 88% | 3.76 | 176; 173 |

A journal on flash thus carries about 7% more load at the same latency. That is the limit for every layout, because it costs the disk what reused files do.

## Decision

The stored format and the syncs are unchanged. The [manual](../docs/installation.md#file-system) describes the journal on flash. It is not part of the reference hardware, so it does not count toward the headline.

| Rejected | Why |
|---|---|
| Reused files | Only deletions supply them, and an archive grows. Filling them with zeros costs more than the journal |
| A shared container | It gains 2 ms without shared syncs and 6 ms with them, but needs compaction, scatters each replica, and makes one index a risk for all |
| `fast_commit`, `journal_async_commit` | Each gains 10 ms alone, like XFS, and 2 to 3 ms under load. They change how ext4 recovers, and were not tested with power cuts |
