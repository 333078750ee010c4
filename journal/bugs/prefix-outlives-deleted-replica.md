# A repair kept its prefix after its replica was deleted

**Found by** a model that fixed [the log's loader](r8-log-1-failed-write-counts-as-damage.md), whose change altered the schedule of simulation seed 10.

**How it showed.** A `.partial` file remained after all files were purged. It would have expired after an hour.

**Cause.** A replica was deleted during its repair in place. A deletion removes only the prefix of an attempt that has ended. This attempt failed later,
and kept its prefix for a retry that never came.

**Fix.** A failed attempt keeps no prefix if the replica that it began with is gone. That missed a deletion on a disk without a replica, so a second fix
also compares the placement with the tombstone of the deletion.

**Cost.** A later copy of that chunk to the same disk starts at its first byte, as after any other deletion.

**Test.** `InterruptedCopyTest.KeepsNoPrefixOfAReplicaThatIsDeletedDuringItsRepair` and the seed failed before the fix, and
`KeepsNoPrefixAfterADeletionOnADiskWithoutTheReplica` before the second.
