# A transient read error hid the copy of a log record

**Found by** a model that read the log's loader.

**How it showed.** In a simulation, the last record of each master existed only as a copy, which was unreadable for the first 5 s of the start.
The masters counted as intact, and elected a leader without an acknowledged command.

**Cause.** `TailCopies::FindRecord` took every failure to open or read a copy for its absence, without the retries that the other files get.

**Fix.** The loader reads the copies together with the open segment, in the step that is retried. Unless the state is already damaged, that step has a minute
of its own. Exhausted descriptors fail the start.

**Cost.** A start after a power cut that left a copy unreadable waits a minute, as it does for an unreadable segment.

**Limit.** A copy that stays unreadable still counts as [an interrupted write](t8-core-1-unreadable-last-record.md), which leaves the same disk.

**Tests.** `CopyReadFailureTest`. Its cases for a read error, an open error and exhausted descriptors lost the command before the fix.
