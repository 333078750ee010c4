# One slow or unreachable source stopped all compaction

**Found by** a model that tested the core (`unreachable_source_blocks_compaction.py`).

**How it showed.** With one of five chunkservers cut off from its peers, or sending 200 kbit/s, none of 100 sparse chunks was freed in 50 s.

**Cause.** A job chose one random source for each extent and never changed it, so nearly every batch depended on that server.

**Fix.** Before a failed request is repeated, the remaining extents move to replicas on servers that it did not read. The CRC checks are unchanged.

**Result.** The unchanged script still exceeded its 50 s in both runs. A copy with a limit of 170 s freed all chunks in 24 and 66 s (unreachable), and in 25 and 34 s (slow).

**Cost.** Each job spends request timeouts on finding the server. The first job still failed in two of three runs with an unreachable server, which was probably a destination.

**Test.** `CompactionSourceTest.JobReplacesASourceThatItsPeersCannotReach` failed before the fix.
