# The kept prefix of a failed copy filled its only destination

**Found by** a model that tested the [continuation of failed copies](repair-with-heavy-loss.md), which introduced it. No release has it.

**How it showed.** The only destination had just enough space for the chunk. After three connection resets during the copy, the chunk stayed in two racks (B7).

**Cause.** The prefix took the disk below twice its reserve, so the leader no longer chose it. The deletion of the prefix waited for three racks. A later attempt also demanded space for the whole chunk beside its prefix.

**Fix.** A disk removes all its prefixes when it has no space for new chunks, and before it refuses a copy for lack of space.

**Tests.** `DiskThatAcceptsNoNewChunksRemovesThePrefix` and `PrefixDoesNotTakeTheSpaceThatItsCopyNeeds` failed before the fix. On real processes, the repair now ends 5 to 7 s after the last fault.

**Cost.** On a nearly full disk, each attempt starts at the first byte.
