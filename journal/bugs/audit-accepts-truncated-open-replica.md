# `audit` succeeded for an open replica without its last record

**Found by** a model that [compared the manual with the promises](../promises-and-manual.md).

**How it showed.** After a truncation between two acknowledged records, `audit` exited with 0. Only its text output said that the length was unchecked.

**Cause.** The truncated file equals an earlier, valid state of the replica, and only the masters know the committed length. The exit status treated that unknown as good.

**Fix.** `audit` exits with 1 if a disk has an open replica, and the error distinguishes this from damage. It still cannot tell which open replica is short.
`--allow-open` restricts the exit status to damage, for disks that are being written.

**Rejected without being built.** A length that is stored outside the records needs another write for each append, and misses a rollback of both. Asking the masters is what `fsck --deep` does.

**Test.** `test_audit_reports_an_open_replica_without_its_last_record` was an expected failure.

**Cost.** Without `--allow-open`, the audit of an intact disk fails while it has open replicas.
