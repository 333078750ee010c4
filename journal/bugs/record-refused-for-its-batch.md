# A record that fits the quota is refused because of another record

**Found by** a model that tested the core. With 1 MiB of quota left, one record of 2 MiB made 40 concurrent records of 100 bytes fail with `kQuotaExceeded`.

**Cause.** `RecordAppender` commits a batch as one mutation, and gave its error to every record. `SmallFileWriter` has a commit for each file, and is not affected.

**Fix.** A quota refusal has no effect, so the appender sorts the batch by size and halves the record count of its next commit. When a single record is refused, the remaining
ones, which are concurrent and at least as large, fail with it. Repeating each record by itself would take up to 65,536 commits for one batch.

**Test.** `RecordAppenderTest.QuotaRefusesOnlyRecordsThatExceedIt` failed before the fix.

**Cost.** Only at the quota: a batch of N records needs up to about 2 log2(N) further commits, each of which writes its data again.
