# Compaction copied an extent with a lost block in every pass

**Found by** a model that tested the storage layer (`compaction_retries_lost_extent_for_ever.py`).

**How it showed.** Replica files grew by 132 MiB in 15 s without any client.

**Cause.** Nothing recorded the failure.

**Fix.** The leader remembers each damaged replica that could not supply an extent, until the chunk is repaired or freed, and
tries the others in turn. The chunkserver now distinguishes an unreachable source from a lost block, so that only the second is
remembered.

**Cost.** A new leader or a restart of the master may try each replica once more.

**Tests.** `RepairFailureTest.CompactionStopsCopyingAnExtentWithALostBlock` failed before the fix. The script shows 0 MiB.
