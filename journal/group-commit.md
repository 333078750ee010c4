# Group commit in rounds

## Problem

Appends set the p99 of the main job. A temporary trace of the scheduler, at 450 MB/s during a repair, showed 6.2 journal commits for
8.1 appends per second on each disk. A write waited 15 ms at its 90th percentile, but its sync waited 128 ms and then ran for 242 ms.
Reads were split around other transfers, and the expected wait ignored the writes that the drive had only cached.

## Layouts

`bench/spinning_disk/layouts.py`, one run: the disk time of a durable 4 MiB append in ms, with 1, 2 and 4 appends for each sync.

| Layout | ext4 | XFS |
|---|---|---|
| Growing files | 56, 46, 41 | 47, 38, 33 |
| Fully sized by `fallocate` | 56, 47, 42 | 47, 42, 39 |
| Zero-filled first, zeros included | 67, 67, 66 | 66, 66, 66 |
| Recycled files | 37, 36, 36 | 37, 36, 37 |
| One container file | 54, 41, 35 | 46, 37, 33 |

Only recycled files avoid the commit, and a growing archive has none. A container gains only together with shared syncs, and then
6 ms, for which it needs compaction and scatters each replica. These layouts were measured only in the script. The stored format is
unchanged.

The script also shows why a sync was slow. An append takes 56 ms alone, 126 ms beside one reader and 198 ms beside two, because each
flush of a commit waits behind the reads in the device. [An earlier attempt](disk-scheduler.md#rejected) only delayed syncs further.

## Decision

Syncs wait until the disk has nothing else to do, or until they would complete 320 ms late. They then have the disk to themselves,
except for repair and small transfers. The commits of a lightly loaded disk use idle time, and they become rarer as its load grows.

A queueing model of the whole job, not kept, predicted a p99 of 630 to 660 ms at 550 MB/s for this. Choosing among three open chunks
by probes gave 600 to 635 ms there, so I did not build it. The model lacked queues on the links, and was 300 ms too optimistic.

