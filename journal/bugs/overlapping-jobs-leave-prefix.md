# A prefix stayed on a disk after its chunk had been repaired there

**Found by** a model that tested the [continuation of failed copies](repair-with-heavy-loss.md), which introduced it. No release has it.

**How it showed.** After the leader lost its connection to a destination, two jobs copied one chunk to that disk. The file of the failed one stayed until its expiry after an hour.

**Cause.** The successful job had not taken that prefix, and the leader sends no deletion for a listed replica.

**Fix.** An installation removes the chunk's prefix, and a job keeps none if the chunk was installed while it ran.

**Tests.** `SuccessfulJobRemovesThePrefixOfAnOverlappingOne` and `KeepsNoPrefixOfAChunkThatAnotherJobHasInstalled` failed before the fix.
