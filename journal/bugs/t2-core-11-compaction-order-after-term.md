# A compaction pass could read a chunk table that a snapshot had replaced

**Found by** a model that tested the core, by reading. A later simulated test reproduced it.

**Cause.** The pass kept a reference to the table while it waited for its jobs, and used it after the end of its term.

**Fix.** It checks the term before each use. Installing a snapshot always ends the term.

**Test.** `PassDoesNotReadTheChunkTableThatASnapshotHasReplaced`: a former leader fetches a snapshot while its job waits for a stalled disk. Without the check in the loop, it ends with a segmentation fault.
