# The main job on separate machines, before and after the work on its limits

## Questions

[The first table](where-the-time-goes.md) came from uplinks that were oversubscribed 40 times, and from disks that shared a file system. One machine
with 32 cores cannot keep 450 busy chunkservers and their clients from competing for its processors, and 12,000 need several hundred cores.

1. With the brief's proportions, which of that table's gaps remain, and is there a larger one? This needs 30 machines.
2. At the full count, do the changes to admission, the cache, repair and placement close the gaps? This needs 255 machines, once.
