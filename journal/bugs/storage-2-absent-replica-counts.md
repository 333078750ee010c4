# An absent replica that was listed as damaged counted as a rack

**Found by** a model that tested the storage layer (`absent_replica_counts_as_rack.py`).

**How it showed.** A chunk had one lost block, and its rest was in three racks. Two holders returned with old disks, nothing was
copied, and one more failure lost the whole file.

**Cause.** Reconciliation skipped replicas that were already marked, so a damaged one never became missing. A holder that had lost
most of its blocks counted too.

**Fix.** Reconciliation also asks about absent damaged replicas. Each further attempt for a lost chunk goes to one of its holders
in turn, and builds a partial copy from all of them. That copy is read back and installed if it has more intact bytes than the
holder had, whose file stays as a duplicate.

**A fault of the first version.** A model that reviewed it showed that in a full cluster these duplicates took the reserve for good
(`partial_updates_use_up_reserve.py`). A full disk now gets no such update; `RepairFailureTest.PartialUpdateDoesNotUseTheReserve` checks that.

**Cost.** Each retry of a lost chunk writes a temporary copy, at the lowest priority and eventually once an hour. Damage to a
holder that no restart reveals can therefore wait for three hours.

**Tests.** `RepairFailureTest.PartialCopyThatAnOldDiskLacksIsReplaced` and `TruncatedPartialCopyIsCompleted` failed before the
fix. The script passes; it did so before compaction could move split extents out of the chunk, which removes its trigger.
