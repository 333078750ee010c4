# Mount: asynchronous I/O

A check of the end of the file under io_uring, on Linux 7.3.0, found two worse faults than the one that it looked for
(see [mount-page-cache.md](mount-page-cache.md)). No test had used asynchronous I/O.

## Repeated bytes

A read of 32 bytes from the file `0123456789` returned `01234567890123456789012345678901`. The mount had disabled
`FUSE_CAP_ASYNC_DIO`, to receive requests in order. `fuse_direct_IO` then returns a short count without advancing `ki_pos`, and
io_uring reads the remainder from the same offset. With the capability, the request completes asynchronously and is not repeated.

The capability alone created another fault: 10 of 10 `O_APPEND` writes of 24 MiB were stored out of order. Their parts arrive in order
but together, and the threads that waited for `WriteQueue` acquired its mutex in any order. With `FifoMutex`, 0 of 10 were.

It also broke an assumption of `ReadCursor`, found by reading the code: the `read` call that `/proc` shows for a thread need not be the
source of an asynchronous request, and can have begun after that request's query to the masters. The race has no test.

| Median MB/s of 81 interleaved runs, 256 MiB on tmpfs, load average 50 to 90 | 1 MiB reads | 4 MiB reads | Queries, 4 MiB |
|---|---|---|---|
| Before, two mounts as a control | 1,093, 1,073 | 1,554, 1,482 | 68, 69 |
| Inspect the caller before the query | 1,005 | 1,389 | 68 |
| **A second query after the inspection, only for a split call.** The call's next request takes its result | 1,011 | 1,492 | 119 |

Single runs ranged from 441 to 2,987 MB/s. Inspecting first was 4 to 9% slower in four series. In a fifth, with 201 runs at a load
average of up to 195, the medians were 425 and 448, 415 and 448 MB/s for 1 MiB, and 582 and 570, 573 and 575 for 4 MiB, in the order of the rows.

With the capability and `FifoMutex`, random 64 KiB reads by `fio` at an io_uring depth of 8 rose from a median of 92 MB/s (74 to 208) to
233 (170 to 441) in seven alternating runs, because they now overlap.

## A failed write truncated the file

After a failed asynchronous write that extends the file, `fuse_direct_IO` calls `fuse_do_truncate` with the cached size. That discarded
another client's acknowledged append. The request equals that of `ftruncate`, so the mount now refuses both through a descriptor
with a failed write.

## What remains

- By the source, a write that fails before its first request, such as one with an invalid buffer address, causes the same truncation.
  The mount cannot tell it from `ftruncate`.
- `ki_pos` never advances, with or without the capability, so io_uring requests with the offset -1 all use the same file position.

## Speed on an idle machine

`bench/peers/compare.py --systems rackfs-mount` ran alternately on 0440aca and 9b94b19, on a disk. The ranges overlap, except that
the CPU time of a single reader rose by about 9%.

| Figure | Before | After |
|---|---|---|
| Write, 1 stream, MB/s | 874, 904, 840 | 1,036, 954, 765 |
| Read, 1 stream, MB/s | 1,663, 1,780, 1,741 | 1,688, 1,741, 1,679 |
| Its CPU s/GiB | 1.49, 1.54, 1.47 | 1.59, 1.63, 1.67 |
| Write, 16 streams, MB/s | 1,237, 958, 1,117 | 749, 1,296, 1,129 |
| Read, 16 streams, MB/s | 3,628, 3,065, 3,420 | 2,213, 3,785, 3,154 |
| 4 KiB files written per s | 4,104, 3,860, 4,028 | 3,958, 4,274, 3,175 |
| 4 KiB files read per s | 21,894, 19,542, 19,341 | 19,297, 21,910, 13,687 |
