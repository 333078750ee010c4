# A reader's locked copies used the owner's quota

**Found.** A model that tested the S3 gateway let a team with read access copy small files and lock the copies. The owner, with no file left,
could not write (`reader_exhausts_quota_of_owner.py`).

**Cause.** The unreferenced rest of a chunk is charged to its writer until compaction frees it, and compaction skipped locked files, because
the log cannot verify that new extents have the same bytes.

**Fix.** From level 3 the log accepts the compaction of a locked file from a server. The leader makes that copy itself and verifies it against
the committed checksums. The administrator's key still cannot. Charging the chunk to the reader instead would need reference counts by team.

**Test.** `CompactionTest.LockedFilesDoNotKeepPurgedBytes` and `QuotaChargeTest.AdministratorCannotCompactALockedFile`.
`CompactionTest.SkipsLockedFiles` asserted the old rule, and now runs at level 2.

**Cost and limits.** By reading, a copy that changes in every `compaction.interval` still keeps its chunks.
