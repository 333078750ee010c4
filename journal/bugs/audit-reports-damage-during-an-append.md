# `audit` reported a record that was being appended as damaged

**Found by** a model that tested the operator's tools.

**How it showed.** During uploads to a chunkserver on tmpfs, one in 64 to 600 audits reported a damaged range. `fsck --deep` found none.

**Cause.** The sectors of an append become visible in any order. The audit read data without a header again, but not a header whose data was incomplete, nor a gap before a later record.

**Fix.** An open replica with damage is scanned and verified up to three times, 100 ms apart. The repetitions end at the length of the first scan, since later records can be incomplete in turn.

**Tests.** `DiskAuditTest.WaitsForTheSectorsOfConcurrentAppends` failed before the fix. `ReportsPersistentDamageInTheLastRecord` checks that real damage is still reported.

**Cost and limits.** A damaged open replica is read three times and adds 200 ms. A write that stays partial for longer cannot be distinguished from damage.
