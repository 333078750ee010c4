# S3 gateway: threads, hashing and ETags

All figures are from `s3_benchmark` on a local cluster in tmpfs, on a 32-core machine with a load
average of 70 to 110 from other work. They need repeating on an idle machine.

## A thread per connection

A request spends its CPU time in hashing and TLS, and otherwise waits for a `Future` or a socket.
Coroutines would need a hashing pool and a hop back from the client's loop for every step. Blocking
threads need neither, but limit a gateway to about a thousand connections, so idle connections are
evicted at the limit. The coroutine design was not built or measured.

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
