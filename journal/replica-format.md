# Replica format

## Problem

An append must be durable with its checksums after one sync, must never rewrite acknowledged
sectors, and should go from the receive buffer to the device without a copy. Start-up with 37,000
replicas must not read them, and one damaged piece of metadata must not lose a replica.

## Options

Median time of a durable 64 KiB append, from a Python loop of `pwrite` and `fdatasync`, 500 appends,
three alternating runs. The machine is a shared 32-core VM with a virtio disk and ext4 without a
journal, so size changes are cheaper here than on a usual file system.

| Layout | ms | Assessment |
|---|---|---|
| Header and data in one direct write (chosen) | 0.17, 0.18, 0.17 | |
| Raw data file and a checksum file | 0.38, 0.33, 0.37 | Two syncs; an unaligned append rewrites an acknowledged sector |
| Chosen layout, buffered | 0.26, 0.30, 0.32 | A copy; after a failed sync the cache returns bytes that the device lacks |
| Chosen layout after `fallocate` | 0.17, 0.18, 0.20 | No gain, so appends do not preallocate |
| Chosen layout with `O_DSYNC` | 0.23, 0.18, 0.18 | No gain in the system call; would save one thread handoff |
| Overwriting a reused file | 0.11, 0.11, 0.12 | Fastest, but needs a pool of written files and keeps deleted data on the disk |

Not built: one log for all replicas of a disk. It would turn concurrent streams into sequential
writes on a spinning disk, but needs compaction and an index whose loss affects every replica.

File reuse is the remaining gain, 0.06 ms of an append that takes about 1 ms through the chain.

## Costs of the choice

- A header sector for each record: 0.4% with 1 MiB frames, 6% with 64 KiB frames, 100% with 4 KiB.
- A read across records moves data to close the header gaps. Reads of four 1 MiB records took
  0.92 CPU s/GiB against 0.99 and 1.01 for single records, so the move is not visible.
- Tiny appends need a bound on the record count; without it the index of one chunk could take 70 MB.

## Results

Start-up with 37,000 (empty) replica files and a warm directory cache: 61, 53 and 46 ms. Idle, with
five master addresses and no replies: 16 MiB resident and 0.2% of a core.

`chunkserver_benchmark`, three servers and the client in one process on one disk, without TLS, while
other builds were running. "Files" is the same three copies written directly, with one sync per window.

| Run | Files | Chain write | Read |
|---|---|---|---|
| 4 streams, 1 MiB frames, MB/s | 709, 960, 899 | 640, 850, 913 | 2158, 3006, 3234 |
| The same, CPU s/GiB | 0.87, 0.87, 0.84 | 3.17, 3.16, 2.96 | 0.98, 0.87, 0.88 |
| 1 stream, MB/s (one earlier run) | 689 | 562 | 1725 |
| 8 streams, MB/s (one earlier run) | 722 | 562 | 1740 |
| 64 KiB append, median ms | 0.65, 0.68, 0.68 | 0.99, 1.11, 0.67 | |

With 1,000 streams of 64 KiB frames (one run), the process with all three servers and the client
peaked at 277 MiB resident.

The CPU goals of 2 and 0.7 s/GiB are missed. The largest items of the profile are thread wakeups and
context switches (about 25%), socket copies (11%), pinning pages for direct I/O (7%) and CRCs (5%).
With `malloc` on huge pages, in runs alternating with the first row, files reached 1676, 1221 and
1284 MB/s and the chain 1167, 1226 and 949, at the same CPU cost. The likely cause is that the device
takes 254 segments per request, fewer than the 4 KiB pages of one frame.

On tmpfs, 59% of the profile was the kernel's allocation of fresh pages in the VM, and results varied
from 410 to 1783 MB/s, so those runs say little about this code.

## Mistakes

- The fence file was first created at the first leader command. A disk that filled before then could
  not seal or delete. Formatting now allocates it.
- Read-ahead for repairs went through the reporting read path, so it could report the torn,
  uncommitted tail of an unsealed replica as damage.

Eight bugs were planted one at a time, and `chunkserver_test` caught each: no directory sync before
the first acknowledgement, acknowledging writes that completed during a sync, no sync in a seal, no
sync in a repair, no directory sync after a repair, no window bound in the limiter, no client
throttling during a repair, and findings from read-ahead.
