# Concurrent repetitions of an S3 part lost the part or exceeded the quota

**Found by** a model that tested the clients. At feature level 2, two larger repetitions both got 200 and left no part, in 14 of 200 uploads.
At level 3, one could succeed above the quota, which was a known issue.

**Cause.** Since [an earlier fix](s3-12-multipart-quota.md), a growing attempt discards the attempts that have finished since its start. Only level 3 refuses the
discard of an attempt that is already gone, so below it two discarded each other. That fix also listed before its discard, and missed an attempt that took over the quota in between.

**Fix.** A growing attempt lists after its discard, and repeats both until it is the only finished one. It does so only from level 3 on. It yields to an empty attempt,
whose discard would free no quota and therefore check none.

**Test.** `test_simultaneous_repetitions_of_a_part_at_level_2_leave_one` and `test_overtaken_repetition_of_a_part_does_not_exceed_the_quota`. Both pause the gateways
and the masters alternately. No test covers the empty attempt.

**Cost.** Two more queries and one more mutation when repetitions overlap.
