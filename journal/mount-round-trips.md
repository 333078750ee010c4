# Mount: round trips for each small file

## Problem

Over a round trip of 30 ms, `tar x` took 14 round trips for each file of 20 kB, `tar c` 13 and `ls -lR` 5, including their start and their directories. The goals were 6, 5 and 2, without weaker consistency.

## What they are for

From a trace of the FUSE requests for files in `small/0/`, and the servers' request counters:

| `tar c` | Before | Now |
|---|---|---|
| `fstatat`: LOOKUP, GETATTR | 2 | 2 |
| `openat`: LOOKUP, and the delegation in OPEN | 2 | 2, with the lookup of extents beside the second |
| `fstat` before and after reading | 2 | 2, with the chunkserver's read beside the first |
| Three READs: two lookups of extents, and three reads | 5 | 0 |
| Sum | 11 | **6** |

## Prefetching

A read-only `open` fetches a file of up to 256 KiB, by the size of the preceding lookup. A read uses that content only if the delegation, after the wait, shows the same version, so it is as current as any other read. The cost is one wasted
read for a program that opens a small file without reading it.

Starting the sequential stream at `open` would have needed less code, but its reads block a thread for the whole timeout of an outage and then repeat as range reads. A prefetch is abandoned after 0.5 s instead.
