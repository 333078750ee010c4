# Extents in shared segments, and the cost of a stat

Problem: 150 million extents must be compact, and a 2 TiB file has 8,192 extents with 256 MiB chunks but two
million with 1 MiB chunks. Snapshot, concatenation and truncation must stay within a few milliseconds.

## Options (only the last was built)

- **One vector per file.** A snapshot adds one chunk reference per extent: two million random accesses.
- **A persistent B-tree.** O(log n) for everything, but split and join are much more code, and the sharing
  of inner nodes has to be reproduced exactly by state snapshots.
- **A list of reference-counted segments of 128 extents.** Chosen. A lookup is a binary search and a short
  scan; a snapshot is one increment per segment; an unreferenced segment is a natural unit of deferred work.

Measured with `metadata_benchmark`: a snapshot of 2 TiB takes 7 µs (256 MiB extents) or 0.5 ms (1 MiB), and a
lookup 0.26 or 0.58 µs, against 0.25 µs for 1 GiB. A file with 15 extents takes 599 bytes, of which 300 are
extents. The slowest command is the concatenation of 10,000 parts of four extents: 7 to 11 ms.

## Stat and append are bound by cache misses

With everything cached, a lookup by path takes 0.25 µs. Among a million files, `perf` puts 89% of a stat in the
hash lookup and name comparison, and 83% of an append in five functions that first touch an inode, ancestor,
team, segment or extent. Each change alone, at a million files, with the variants running side by side:

| Change | Before (µs) | After (µs) | Kept |
|---|---|---|---|
| Prefetch the whole inode on a hash match: stat, uniform | 2.81, 2.90 | 2.86, 2.79 | No |
| The same: stat, Zipf | 2.37, 2.24 | 1.89, 1.97 | No; two noisy runs that disagree with uniform |
| Prefetch the last segment: append, uniform | 4.39, 4.55, 4.81 | 4.22, 3.73, 4.32 | Yes |
| The same: append, Zipf | 4.45, 4.49, 4.03 | 3.64, 3.09, 3.13 | Yes |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`: stat, uniform | 2.81, 2.90 | 1.94, 2.39 | No; the slowest append rose to 8 to 10 ms |

At ten million files, on an overloaded machine, a stat takes 3.7 to 4.7 µs, which misses the goal of 1 to 2 µs,
and an append 3.2 to 4.4 µs (226,000 to 315,000 per second). Not tried: prefetching across a batch of
requests, names stored inside the inode, and loading a state snapshot (24 s) on several threads.
