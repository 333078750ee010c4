# Multipart uploads that fit the quota were refused

**Found.** A model that tested the S3 gateway killed a gateway during a part, after which every retry got 403
(`killed_gateway_blocks_part_retry.py`). It also saw a repeated part and many parts refused (`multipart_upload_is_overcharged.py`).

**Cause.** Only a successful attempt discarded earlier ones. Each attempt is a staging file with its own charge.

**Fix.** An attempt that exceeds the quota discards unfinished earlier ones and returns `SlowDown`, so the SDK's retry fits. It first gives
each a new id, so that none can finish during the discard.

From level 3, a part is a staging file whose bytes count but which is not a file for the quota. A repetition that is no larger than a finished
attempt is charged as trash, and takes over that attempt's quota in the command that discards it. Every publication checks the difference
between the file and what its sources were charged, so neither rule lets a team publish beyond its quota.

The first version charged the predecessor as trash instead, which needed no handover. A model that reviewed it let a repetition fail and
filled the freed quota, and the completion was refused (`failed_part_loses_quota_of_upload.py`).

A model that compared the manual with the promises of 0.2.0 noted that a larger repetition, or one without a declared size, still needed room beside its predecessor. Every repetition
is now charged as trash, and the handover checks the growth (`test_larger_repetition_of_a_part_needs_only_the_quota_of_its_growth`).

That skipped the check if a simultaneous repetition had taken over the quota, as a model that tested the change showed (`overlapping_parts_exceed_quota.py`). A growing attempt now also
discards those that have finished since its start (`test_simultaneous_repetitions_of_a_part_do_not_exceed_the_quota`). If the other one finishes and takes over between that listing
and the discard, the part stayed charged as trash, which was [fixed later](t5-clients-1-concurrent-part-repetitions.md).

One command discards at most 10,000 files, so the completion of 10,000 parts and their record needed the quota of one more part. It now
charges the excess as trash first. `test_upload_of_10000_parts_needs_only_the_quota_of_its_object` checks that with part copies, and fails with 0.2.0.

**Test.** `test_part_of_a_killed_gateway_does_not_hold_the_quota`, `test_upload_needs_only_the_quota_of_its_object` and the tests of parts in
`QuotaChargeTest`.

**Cost and limits.** A repetition that grows beyond the quota is refused only at its end. If a completion of 10,000 parts fails, its excess stays charged as
trash. Only the metadata budget bounds the number of parts.
