# A few lost chunks stopped the repair of all others

**Found by** a model that tested the servers' guards (`lost_chunks_starve_repair.py`).

**How it showed.** With eight chunks truncated on all their disks, 2.5 MiB of intact files were not repaired 241 s after a server
died.

**Cause.** A lost chunk kept the highest priority, and each attempt took the time of a full copy although no byte arrived.

**Fix.** Once all sources together have failed, and a partial copy has nothing to add, further attempts have the lowest priority.
Only a new source restores the urgency; the loss of one does not. A range that no source has is neither paced nor charged to a
disk, and a batch stops at its first failed piece.

**Failed attempts.** Skipping unreadable ranges in the partial copy alone changed nothing: 17 attempts in 75 s. With the priority
as well, the script passed, but only after 58 s, because read-ahead charged a full window of disk time for an empty file. The
simulated test then failed after an unrelated change. It showed that each probe of a gap still cost a block of disk time, and that
a server's death erased the history of every lost chunk.

**Cost.** The retry of a chunk whose loss was transient waits behind other copies from its disks.

**Tests.** `RepairFailureTest.LostChunksDoNotDelayTheRepairOfOthers` and `PartialCopyTest.DoesNotPaceRangesThatNoSourceHas` failed
before the fix. The script repairs the intact files 4 s after the failure, and its control 12 s after it.
