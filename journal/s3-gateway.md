# S3 gateway: threads, hashing and ETags

The figures of the first three sections are from `s3_benchmark` on a local cluster in tmpfs, on a 32-core machine with a load
average of 70 to 110 from other work. They need repeating on an idle machine.

## A thread per connection

A request spends its CPU time in hashing and TLS, and otherwise waits for a `Future` or a socket.
Coroutines would need a hashing pool and a hop back from the client's loop for every step. Blocking
threads need neither, but limit a gateway to about a thousand connections, so idle connections are
evicted at the limit. Small requests later moved to [event loops](#small-requests).

## Hashing

`openssl speed` with 1 MiB blocks: MD5 721 MB/s, SHA-256 1,702 MB/s. In sequence they would allow
506 MB/s (calculated). MD5 therefore has its own thread, and SHA-256 shares the receiving one. One
256 MiB put ran at 218 to 450 MB/s beside the library's 416 to 968 MB/s. The machine had no free
cores, so this does not show whether the overlap reaches the MD5 limit. Multi-buffer MD5 would cut
the CPU time of concurrent puts, and was not tried.

ISA-L 2.30 lacks CRC64NVME, which current AWS tools send. Boost's table handles one byte per step,
so 16-byte blocks are folded with PCLMULQDQ first.

## Small puts

`create_parents` would let the administrator recreate a deleted bucket, so the first version looked
up the bucket before every put. A cache of buckets would be wrong after a deletion through another
gateway. A put of up to 256 KiB now tries without `create_parents`, and looks up the bucket only if
that fails. The first object of a new directory is written twice.

| 4 KiB puts, 32 threads, objects/s | Gateway | Library in the same run |
|---|---|---|
| Lookup first | 664, 247, 477 | 2,700, 1,821, 72 |
| One request | 1,687, 1,715, 1,723 | 1,691, 1,992, 2,005 |
| Lookup first | 1,212, 1,165, 1,157 | 1,888, 2,150, 1,837 |
| One request | 1,708, 1,925, 1,803 | 1,699, 1,813, 1,853 |

In the first row everything stalled for tens of seconds, the library too. Builds were starting at
that time; the cause was not established.

## ETags that must not outlive their content

The version of a file is unknown until it is published, so it cannot be stored in the same command.
Size and modification time can be, but `rsync --inplace --times` restores both. The digest is
therefore bound to size, time and `rewrite_version == 0`. Wrong guess: file ids do not increase, so
the attempts at a part are ordered by version.

The MD5 of a copied range is unknown. Reading the range would make the copy of a 2 TB object read
2 TB, because the AWS CLI copies every large object in ranges. Such a part gets an opaque ETag. The
cost is that the object's `MD5-N` cannot be recomputed from its content.

## Mistake

A request counted as presigned if it had no Authorization header. Adding that header to a presigned
URL extended its life to the 15 minutes of allowed clock skew. The signed `X-Amz-Expires` now decides.

## Small requests

The gateway reached 0.26x of the SeaweedFS filer in stats, 0.61x in creates and 0.45x in 4 KiB reads. These figures are per second,
from `peer_load` with 32 clients and a cluster on tmpfs, on 16 cores of a machine that other work kept at a load average of 60 to 130.
All but the first table ran under `chrt -r 1`. Each table alternates its rows on one cluster; the layers below changed between tables.

**Less work per request:** a cached signing key, no `HMAC()` fetch, and one wakeup for the lookup and first block of a GET.

| | Stats | Creates | 4 KiB reads |
|---|---|---|---|
| Before | 16,032, 18,687, 15,805 | 9,746, 12,966, 11,342 | 6,582, 7,693, 8,860 |
| After | 14,455, 16,642, 16,394 | 10,332, 11,522, 11,784 | 7,771, 9,074, 9,146 |

The guess that signatures limited stats was wrong. The gateway used 10% less CPU time, and only reads gained. Requesting the next block
before sending the current one raised one download from 1,237, 1,072 to 1,675, 2,106 MB/s, together with the library's striped reads.

**Several clients per key.** One client's loop was the next limit (two runs each).

| Clients | Stats | Creates | 4 KiB reads | 4 KiB writes |
|---|---|---|---|---|
| 1 | 35,965, 31,853 | 17,991, 16,117 | 20,151, 19,990 | 11,336, 9,687 |
| 2 | 45,842, 52,340 | 26,468, 31,087 | 32,872, 34,338 | 12,396, 13,185 |
| 4 | 50,346, 54,131 | 26,129, 28,377 | 29,608, 32,257 | 13,050, 14,001 |

**Event loops.** A profile then had `finish_task_switch` at 30.8% and `_raw_spin_unlock_irqrestore`, the tail of a wakeup, at 13.3%.
No user function exceeded 2.3%. Fibers would have kept the blocking code, but let hashing block a loop and need sanitizer annotations.
Instead a connection is a coroutine that moves between its thread and a loop, so only HEAD, GET and small PUT were rewritten.

| Loops, clients (two runs each) | Stats | Creates | 4 KiB reads | 4 KiB writes |
|---|---|---|---|---|
| Threads only, 4 | 56,524, 62,079 | 22,806, 27,671 | 32,544, 35,312 | 10,985, 11,878 |
| 4, 4 | 73,449, 80,867 | 28,776, 32,376 | 34,972, 36,589 | 16,520, 15,370 |
| **4, 2** | 87,566, 87,857 | 32,638, 31,888 | 39,842, 41,300 | 14,677, 13,419 |
| 4, 1 | 88,042, 94,494 | 27,985, 31,256 | 26,787, 28,796 | 11,985, 11,243 |
| 2, 2 | 47,165, 51,574 | 34,491, 32,594 | 42,025, 45,915 | 12,865, 14,524 |

The chosen row is one loop per four cores and one client per eight. Its scaling to 32 cores is extrapolated.

| | Gateway | Filer | Library | Gateway to filer, medians |
|---|---|---|---|---|
| 4 KiB writes | 15,844, 9,964, 12,955 | 6,497, 5,796, 6,317 | 17,830, 15,063, 15,403 | 2.05x |
| 4 KiB reads | 42,925, 30,674, 41,717 | 23,075, 19,645, 25,631 | 69,894, 52,656, 51,157 | **1.8x** |
| Creates | 24,235, 23,160, 24,827 | 31,031, 25,540, 29,039 | 27,809, 42,160, 29,709 | **0.8x** |
| Stats | 82,354, 63,148, 71,276 | 94,263, 89,297, 104,137 | 154,816, 153,139, 159,627 | **0.76x** |

The bold rows miss 2x. For creates and stats, twice the filer is more than the library does without HTTP: the filer checks no
signature, syncs no create and asks no quorum. Reads run at 79% of the library's rate. In a profile of creates and stats, the loops
have 57% of the gateway's samples: 26% in the `writev` that sends the response and wakes the client, 8.8% in authentication and routing,
and 5.8% in receiving and parsing the header. The client's loop has 29%.

## One upload

MD5 runs at 699 MB/s here. One stream on tmpfs wrote 585, 527 MB/s, and 575, 550 before bodies bypassed the parser, so that change
gained nothing and the rest already overlaps with MD5. The old code also wrote 555 MB/s to the disk. The earlier 213 and 429 MB/s
were therefore probably limited by the disk.

## The run of 16 uploads at 0.24x

Two rounds wrote 163 and 147 MB/s after other workloads on the same cluster.

- **Not the cluster's state.** On tmpfs, the old code wrote 1,388, 1,301, 1,079 MB/s on a new cluster, and 1,051, 1,119, 897 after the
  library's and the gateway's other workloads, beside the library's 1,319, 1,116, 909.
- **The disk has such a state.** `/proc/diskstats` was sampled every second for half an hour while many programs used the disk. Its
  longest burst wrote 29 GB in 22 s, at 2 to 11 ms per write. It then fell to 170 to 390 MB/s for 11 s, at 92 to 100% utilization and 23 to
  72 ms per write, and then recovered. A third of that is 55 to 130 MB/s of file data.

The slow rounds followed more than 10 GB of writes and put about 460 MB/s on the disk, which fits. The disk was not sampled in
those rounds, so this is an inference. The host's cache is the likely reason, but is not visible from the guest.

## Repeated parts, and part boundaries

Every attempt at a part stayed charged until the upload ended, and a slow old attempt could replace an acknowledged one.

| Option | Result |
|---|---|
| Discard earlier attempts when a new one begins | A failed retry destroys an acknowledged part |
| Create, list, and discard the others at the end | Two concurrent attempts can discard each other |
| Discard those with an earlier identifier | Depends on the gateways' clocks |
| List, create, and discard the listed ones at the end (chosen) | The relation "has listed" is acyclic, so one attempt survives |

These were compared by reasoning, not measured. The choice costs two more master queries for each part. Attempts that
begin within one round trip of each other both stay charged until the next attempt or the end of the upload.

`GET ?partNumber` needs the part sizes, and 10,000 of them do not fit into the 8 KiB of attributes. SDKs use one size for all
parts but the last, so runs are stored. An object without a stored layout is one part, which is still a complete download.
