# 4,096 open writers made every other write of their client hang

**Found by** a model that tested the core.

**How it showed.** One client had 4,096 `FileWriter`s, each of which had flushed a few bytes. Its next write waited for the whole timeout and failed with
"session has too many open chunks", although a session may have 10,000 unfinished files. With a quota of 10 GiB, the 1,105th writer was refused after 110 KB in all.

**Cause.** A writer kept its chunks until it was closed, so that its next bytes would continue the same extent.

**Fix.** The idle writers of a client keep at most 512 chunks. Any other writer returns its chunks to the pool when all its bytes are committed.

**Not chosen.** Returning the chunks always would give each flush its own extent as soon as two writers alternate. Evicting the least recently used writer would do
that to all writers once more than 512 take turns; with the fix, the first 512 stay contiguous.

**Cost.** Beyond 512 open writers, a flush can start a new extent.

**Test.** `FileStreamWriterTest.IdleWritersDoNotExhaustTheOpenChunksOfTheSession` timed out before the fix.

## At a quota

A model that tested the mount hit the same limits with 1,300 slowly written files under a quota of 10 GiB. The bound did not fix that: the background commits
begin together, so all writers need a chunk at once. A writer that the quota refuses now waits for another active writer of its client to return one, and fails
if none does for 2 s. A real refusal can be late by that time. `LargeChunkTest.WritersShareTheOpenChunksThatTheQuotaAllows` failed before.
