# put and get

All figures are from 16 cores of a shared machine with a load average of 60 to 185, whose disk other work also used.

## Trees of small files

`put -r` copied 1,700 files of 4 KiB per second and `get -r` 3,000, with 8 files at once. Seconds for 10,000 files on the disk:

| Design | `put -r` | `get -r` |
|---|---|---|
| Before | 6.2, 11.1, 6.5, 7.9 | 6.1, 11.7, 8.3 |
| 64 small files at once, shared frames, one lookup per download, one sync per directory | 2.3, 4.2 | 3.2, 6.2 |
| Those, and no thread per file (chosen) | 1.1, 1.6, 1.2 | 3.3, 2.7, 3.0 |

The four changes of the second row were not measured separately. I expected a thread per file to cost 40 µs. With 64 at once
it cost 2 ms: 76% of the profile was page faults on new stacks and allocator caches, 60% of it spinning on page table locks.

`get -r` is now limited by the local file system, which creates and renames the files of one directory one at a time:
`rwsem_down_write_slowpath` under `open` was 25% of the profile, `renameat2` 14% and `fsync` 9%. In a run of
`bench/tradeoffs.py tree`, `get -r` copied 2,241 files per second, and `cp -r` with one sync at the end 3,361. `O_TMPFILE` would
save one of the two directory operations, but NFS lacks it; it was not built.

## One large file

`get` reached 53 to 69% of the library's rate. `get` to `/dev/null` took 0.26 s for 1 GiB and to tmpfs 0.76 s, while `dd` from
tmpfs to tmpfs took 0.91 s. So the limit is the destination: the kernel fills the page cache of one file under one lock. A
program that only wrote 1 GiB in calls of 1 MiB and synced it reached, in GB/s with 1, 4 and 8 threads:

| Method | tmpfs | ext4 |
|---|---|---|
| `pwrite` (chosen) | 1.52, 1.56, 1.55 | 1.83, 1.45, 1.59 |
| One mapping per call | 0.83, 1.03, 0.85 | |
| One mapping of the file, populated per call | 0.87, 2.48, 2.86 | |
| `O_DIRECT` | | 1.74, 2.22, 2.33 |
| `O_DIRECT` after `fallocate` | | 1.73, 2.30, 2.12 |

The mapping would help only on tmpfs, and turns an I/O error into `SIGBUS`. Direct writes were built ("Speed up put and get,
on one local file layer") and removed ("Download through the page cache again"). With the replicas on the same disk, 768 MiB
took 1.15, 1.55 and 0.65 s against 0.53, 0.72 and 0.97 s, and 640 MiB took 0.60, 0.60 and 0.67 s against 0.49, 0.55 and 0.56 s,
for about 30% less system time. Probably four synchronous writes wait behind the download's own reads.

**`get` therefore misses 90% of the library's rate** wherever the destination is slower than that, and no method here
comes near the 6 to 7 GB/s at which the library now reads tmpfs. `bench/tradeoffs.py commands` prints `cat` and `dd` beside it.

## 100 GB

Three replicas of 100 GB do not fit this machine, so `bench/tradeoffs.py large` keeps them on zram and uses compressible data.
It checks correctness and memory at that size. Its rates say nothing about rackfs.

## A race between the transfer thread and `exit`

The thread of a transfer is detached, and uses OpenSSL if it borrows the event loop. OpenSSL frees a thread's state when that
thread exits, and its global state in `exit`, without synchronizing the two. ThreadSanitizer reported this in 1 of 1,826
commands that ran while servers were terminated at random. The thread now calls `OPENSSL_thread_stop` before it sets its result.

The window is too short for a test of `rackfs`: delays of the thread's exit reproduced nothing in 360 runs of `put`. A separate
program, whose detached thread exits within 256 µs of the return from `main`, shows it:

| Failures in 300 runs | Without the call | With it |
|---|---|---|
| ThreadSanitizer | 221 reports | 0 |
| No sanitizer | One abort and one segmentation fault | 0 |
