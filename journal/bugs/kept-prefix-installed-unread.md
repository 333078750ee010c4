# A prefix that was damaged between two attempts became a replica

**Found by** a model that tested the [continuation of failed copies](repair-with-heavy-loss.md), which introduced it. No release has it.

**How it showed.** After a bit flip in the kept file, or its truncation, the repair ended and `status` reported three racks, but the new replica was unreadable (I9).

**Cause.** The committed CRC was compared only with checksums in memory.

**Fix.** A continued copy reads its prefix back before it is installed. After a mismatch the file is removed, and the disk's corruption score rises.

**Tests.** `PrefixThatIsDamagedBetweenAttemptsIsNotInstalled` and `PrefixThatIsTruncatedBetweenAttemptsIsNotInstalled` failed before the fix.

**Cost.** One read of the prefix, within the repair share of the disk. A task that expired during that read [discarded the whole copy](expired-verification-discards-copy.md), which is fixed.
