# Loading the namespace on all cores

## Problem

One thread decoded every inode and then made five passes over them, at about 1 µs a file: 16 minutes for a billion files. The target is 300 million files
and 600 million chunks in 120 s.

## Design

- The thread that reads the snapshot only counts the items of a record, by skipping over their tags. That gives each record its first slot, so another
  thread can decode it into pages that are aligned as in the table. The reading thread adopts those pages in order, and moves at most 31 elements.
- Inodes add references to segments, so all segments are complete first, and the reference counts are atomic during the load.
- The hash index was sharded already. The ordered index and the path bounds are now sharded by directory. Each range of slots sorts its entries into
  shards, and each shard is then built by one thread.
- Checks and charges run over ranges of slots or directories. Only the sums over subdirectories are serial.

Decoding into vectors and appending them was the simpler option. It leaves the page faults and a move of every inode on one thread, so I did not build it.

## Results

These are single runs on a 32-core machine whose cores were all busy with other work, with a cold page cache. They show the direction only.

| Files | Before | After |
|---|---|---|
| 20.5 million before, 25.6 million after | 37 s | 10.4 s |
| With S3 attributes: 10.2 million before, 12.8 million after | 31 s | 7.7 s |

The target size has not been measured. Chunk records and stripes are still decoded by one thread, and one thread sorts each directory.

## What went wrong

- An experiment with one jemalloc arena, meant to measure fragmentation, hung. That was an older [deadlock](bugs/allocator-hook-deadlock.md).
- `absl::StatusOr` of a fragment did not compile, because a vector of unique pointers claims to be copyable. Fragments are output parameters.
