# Mount: threads, upcalls and round trips

The mount reached 0.30x of MooseFS in stats, 0.40x in creates, 0.43x in 4 KiB reads and 1.01x in one read stream.

All figures are from `peer_load` with four mounts, on 16 cores of a 32-core machine that other work kept at a load average of
60 to 130. The cluster is on tmpfs unless stated. Each table alternates its rows on one cluster, so compare only within a table.
"Real-time" runs used `chrt -r 1`, without which the noise hid most differences. The layers below changed between the tables.

## What an operation costs

| Operation on `directory/file` | Upcalls that the caller waits for | Master requests, in sequence |
|---|---|---|
| `stat` | LOOKUP, LOOKUP, GETATTR | 3 queries |
| Open, read, close | LOOKUP, LOOKUP, OPEN, READ; formerly also FLUSH | 3 queries, then the chunkserver |
| Create, `fsync`, close | LOOKUP, LOOKUP, CREATE, FSYNC, FLUSH | 2 queries and a commit |
| `read` of 4 MiB | 4 READs, one after another | 1 query; formerly 4 |

MooseFS, as configured in `bench/peers`, caches directory names for a second, and its master answers without a quorum.

## Changes

**Replies from the client's callback,** and no FLUSH for read-only descriptors. This removes one wakeup per master request.

| Per second, 32 clients | Stats | Creates | 4 KiB reads | 4 KiB writes |
|---|---|---|---|---|
| Blocking workers | 3,352, 4,120, 5,406 | 2,221, 2,810, 3,071 | 1,889, 2,583, 4,717 | 1,856, 1,387, 2,227 |
| Callbacks | 3,496, 4,446, 6,748 | 2,870, 2,800, 4,275 | 2,953, 3,260, 6,116 | 1,469, 1,516, 3,507 |

A second series showed 0 to 28% for reads, and nothing certain for stats. The change also dropped the implicit limit of 64
requests, so a burst could have been refused by the client and become `EIO`. `PendingReplies` restores the limit.

**One polling receiver** instead of `fuse_session_loop_mt`, for which the kernel wakes a thread per request. Real-time:

| Per second | Stats, 32 clients | Creates, 32 clients | Stats, 1 client (two runs) | Creates, 1 client |
|---|---|---|---|---|
| libfuse's loop | 29,826, 24,366, 27,561 | 17,612, 14,553, 19,365 | 1,289, 718 | 624, 364 |
| Receiver | 25,820, 27,725, 34,471 | 15,788, 18,135, 13,496 | 2,703, 1,269 | 1,297, 365 |

It helps one client. With 32 clients the 16 cores were saturated, and the difference is within the noise.

**One validation per `read` call.** FUSE does not say whether a request continues a system call. Real-time, two runs:

| One stream, MB/s | Read |
|---|---|
| A query per 1 MiB request | 949, 895 |
| A query per 4 MiB call, proved by `syscr` in `/proc` | 1,393, 1,465 |

The first version compared the thread id and the count. A review found that a new thread with a reused id could match, so the
counter file now stays open. An odd `max_read` as the sign of a split call was rejected without building: a program can read exactly
that size.

**Writes** no longer wait for their own block to enter the window. On tmpfs that changed nothing measurable (744, 757 against 658,
783 MB/s, beside the library's 877, 1,019). The guess that handoffs caused the earlier 175 MB/s was wrong: the old code wrote 588 MB/s
on the disk beside the library's 637. The figure matches the disk's slow state in [s3-gateway.md](s3-gateway.md).

**Rejected:** keeping the receiver's role during a stream, commit d797399. Reads ran at 1,648, 1,619, 2,013 MB/s with it and 1,772,
1,579, 2,123 without.

## Against MooseFS

Real-time, three alternating rounds. The stream rows are on the disk, with 1 GiB and a new cluster per run.

| | Mount | With `--metadata-cache 1s` | MooseFS | Library | Mount to MooseFS |
|---|---|---|---|---|---|
| Write, 1 stream, MB/s | 493, 550, 495 | | 37, 40, 47 | | 12x; MooseFS reaches 150 on an idle machine |
| Read, 1 stream, MB/s | 649, 1,317, 1,261 | | 700, 617, 705 | | **1.8x** |
| 4 KiB files written per s | 12,143, 10,140, 8,854 | 10,854, 8,683, 9,376 | 2,848, 2,800, 3,130 | 17,830, 15,063, 15,403 | 3.6x |
| 4 KiB files read per s | 29,885, 27,651, 29,043 | 40,859, 34,420, 39,345 | 19,683, 17,540, 17,409 | 69,894, 52,656, 51,157 | **1.7x** |
| Creates per s | 26,281, 23,480, 23,706 | 36,649, 30,600, 27,916 | 19,335, 17,797, 18,533 | 27,809, 42,160, 29,709 | **1.3x** |
| Stats per s | 38,215, 37,162, 35,704 | 113,348, 105,487, 116,663 | 40,816, 36,951, 35,025 | 154,816, 153,139, 159,627 | **1.0x** |

Ratios are of medians, and bold ones miss the target of 2x.

## What limits the missed rows

**Stream reads.** A MiB takes about 750 µs at 1,344 MB/s, and its steps cannot overlap because the kernel sends the next request only
after the reply. In a profile of writing and reading 1 GiB, the reply's `writev` has 11.8% of the samples, or 260 µs per MiB. The
kernel copies one page at a time there (`memcpy` 6.8%, `_raw_spin_lock` 4.8%, `gup_fast_fallback` 3.5%, each for both
directions). The rest is two wakeups, the reader's own work and a quarter of a query. Larger requests need the system-wide
`fs.fuse.max_pages_limit`. `vmsplice` could save only the page lookups, and was not built.

**Stats and small reads** are limited by their sequence of round trips. The cache column is the control: with one upcall and one
query the same code runs 3.1 times as many stats. No exact way to drop those requests was found, and none of these was built:

| Idea | Why it breaks a guarantee |
|---|---|
| Cache directory names, and look up the last component by its full path | The kernel answers `unlink`, or `open` for writing, on a cached directory with `EISDIR` and no request, even after another client has replaced it |
| Let the kernel keep a lookup's attributes for one tick | Of two concurrent lookups it can keep the older reply |
| Answer GETATTR from the same thread's preceding LOOKUP | `open(O_PATH)` followed later by `fstat` sends the same two requests |
| Leases that the masters recall | A dead mount blocks writers until a clock expires |

The first two are therefore the option `--metadata-cache`, which is off by default.

**Creates** run at 80% of the library's rate, and the library itself is below twice MooseFS, which does not sync a create.
