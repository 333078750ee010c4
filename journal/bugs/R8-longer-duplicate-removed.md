# After a restore, a longer duplicate file was removed

**Found by** a model that fixed the storage layer, by reading.

**Cause.** After a restore, bytes beyond the committed length can belong to a later backup, so a longer replica is kept. If the longer file was a duplicate, as after
an operator's copy, a verification or deletion of the shorter replica removed it unseen. So did a repair in place.

**Fix.** For a chunk from before a restore, all three keep a file that is longer than the verified or deleted one. After a deletion it becomes the disk's replica.

**Cost.** Such a file stays even if it is damaged.

**Test.** `DuplicateTest.BytesOfALaterBackupOutlastAShorterReplica` fails without the fix. It does not cover the repair in place, and the case was not run on real processes.
