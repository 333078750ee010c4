# A discarded repetition of an S3 part was acknowledged

**Found by** a model that reviewed [the fix for concurrent repetitions](t5-clients-1-concurrent-part-repetitions.md). An abandoned repetition resumed just before a later one
discarded it, and discarded that one instead. The later one returned 200, and the completion with its ETag failed.

**Cause.** An attempt that found itself discarded assumed that a later one had replaced it.

**Fix.** It succeeds only if the stored part has its ETag, and otherwise returns `OperationAborted`.

**Test.** `test_abandoned_repetition_of_a_part_replaces_no_acknowledged_one`.

**Cost.** Overlapping repetitions with different content get 409 more often.
