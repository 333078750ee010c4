# One failed disk destroyed cold files of the latest backup

**Found by** a model that ran the known bugs (N3).

**How it showed.** After a compaction and purges, the single copy that was held for the backup had no stripe. Its disk was replaced, and the restore lacked an unchanged file.

**Cause.** A replacement or removal omitted every member without references, and held only some of the other members.

**Fix.** A held member [counts as live](../stripe-release.md), so a single copy keeps its stripe until the hold ends. From level 5 on, every member of a replaced or removed cold stripe is held.

**Rejected.** Three copies for the held chunk, or its inclusion in the replacement: both cost traffic, and free nothing before the next backup.

**Test.** `StripeReleaseTest.CompactedColdChunkOfTheBackupIsRebuilt` and `HeldColdChunkKeepsItsStripeOnlyUntilTheNextBackup` failed before the fix.

**Cost.** Such a stripe is replaced or removed one backup later.
