# Chunks of 0.2.0 that are kept for a master are not repaired (open)

**Found by** a model that compared the manual with the promises.

**How it shows.** A master is down from before a compaction of 0.1.0 or 0.2.0 until after the upgrade. All three replicas of the source fail in turn, and the other masters are lost. `recover` from that master then lacks the file.

**Cause.** Those releases remove the source from the chunk table at once, so only its pending deletions remain, without a length or CRC.

**Attempt.** [It worked, and was removed](../retained-chunks.md), because it would also copy purged data. The risk ends when the master returns or is replaced.

**Test.** `test_chunk_of_0_2_0_that_is_kept_for_a_master_is_repaired`, an expected failure.
