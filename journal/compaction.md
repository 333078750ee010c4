# Compaction as a client of the write path

## Problem

Small files share chunks, and a chunk is collected only when no byte of it is referenced, so purging nine of
ten files freed nothing. Records of several writers each stay an extent, and each occupies at least one 4 KiB
sector. In the simulated test, 400 records of 500 bytes more than doubled the stored size of 1.2 MB of data.

## Who moves the bytes

None of the rejected options was built; the reasons come from reading the code.

1. **A client library inside the leader.** Least code, but file data would pass through a master.
2. **One chunkserver fetches the ranges and writes them down the chain.** One pass over the data. Forwarded
   frames are client traffic, though: they bypass the background caps of the second and third server, and need
   a write token.
3. **Each of the three servers assembles the chunk from the sources.** Three times the small, scattered reads.
4. **Commit one replica, and let repair create the others.** The swap would precede three-rack durability.
5. **One request that appends fetched ranges to an open replica (chosen).** The first server assembles the
   chunk, and the others copy it with the same request. Every byte moves through `FetchReplica`, so the caps
   and the budget of repair apply unchanged. The three copies are sequential, which triples the duration of a
   job but not its traffic.

The first sketch had one request for a whole replica. That holds a reservation for 10 s or more, while the
bound on repair time has room for about one chunk's copy. Requests of an eighth of a second or less (64 KiB at
the lowest rates) release it almost at once, and need no log entry for a new leader to count.

A job can outlast the idle timeouts of a session and an open chunk, so the leader exempts its own sessions. The
error of a request travels inside the reply: as an RPC error, a dead source would have counted toward the
request failures that make the destination suspect.

## Finding the work

A reverse index from chunks to extents would find sparse chunks at once, but costs memory for every extent. A
periodic walk costs none, and also finds fragmentation.

"Not being written" was first meant to use the modification time, but an upload may set that to any value.
File versions come from one counter, so a version that is not above the highest one of the previous walk proves
that the file is idle, with no clock and no state per file.

## Snapshots

| Option | Consequence |
|---|---|
| Rewrite each file | N snapshots make N copies |
| Skip shared extents | One snapshot of a tree stops its compaction |
| Change the shared segment in place | No copies, but it changes locked files through their unlocked snapshots, and their extent counts |
| Rewrite only if all copies fit into the old chunk (chosen) | One formula; space does not grow |

## Measurements

`tests/simulation/compaction/compaction_test.cc` checks that 200 records become one extent, that the disks end within 20%
of the live bytes after four of five files are purged, that links stay below 25% in every second, and that rack
repair keeps its bound while compaction runs.

With intervals of 50 ms to 2 s in the randomized simulation, seeds 1 to 100 swapped 583 ranges in 79 seeds; 84
of those had several extents. 25 swaps were refused and 66 jobs were abandoned. Seeds 1 to 300 passed.

Throughput and the cost of a walk at 150 million extents have not been measured.
