# Chunk table: slots, byte reference counts and logged repair tasks

**Problem.** 150 million chunks must fit in 64 bytes each, with an index by disk, while ids are never
reused and a late delete must not remove a replica that was repaired since.

**Chunk ids.** A counter with a hash table costs the 8-byte key plus empty buckets. A counter with a
dense array leaks the slots of deleted chunks. Chosen: id = slot, epoch, generation. The slot indexes
a 32-byte record and is reused under a higher generation. The slot is in the high bits, so a
chunkserver's listing in id order merges with the per-disk B-tree of 4-byte slots. The epoch keeps
ids unique after the masters are restored from a backup.

**Reference counts.** Counting extents makes every split and merge touch the table, and compaction
would need a second field for the referenced bytes. Counting bytes serves both purposes.

**Late deletes.** Storing a placement number for each of the three replicas would add 12 to 24 bytes
to each record. Chosen: only the replica on disk stores it, as the log index of the repair that
created it. A delete carries the log index at which it was decided, and the chunkserver compares.

**Adoption of unlisted replicas.** First idea: a listing may add a replica that the table does not
list, guarded by the log index at which the listing was requested. That fails when a deletion is
committed, executed and forgotten between the listing and the addition; the guard would need
per-replica history. Chosen instead:

- A replica on a dead server stays listed, so a returning server needs no adoption at all.
- Repair tasks are logged. A replica becomes good only through `FinishRepair` of a task that still
  exists, and no deletion can be scheduled for the target of a running task.
- Listings and findings can only mark a replica worse. A stale one then costs a needless check,
  never data.

The price is two log commands for each repair task, which is why tasks batch small chunks. In return
a new leader knows the running tasks without asking any chunkserver.

**Snapshots without a pause.** `fork()` cannot run in the simulator and copies page tables for 10 GB
on the event loop. Chosen: copy-on-write pages of 4,096 records. Testing `use_count()` to skip the
copy was rejected, because that load does not synchronize with the snapshot thread; a flag for each
page copies it once after each capture instead.
