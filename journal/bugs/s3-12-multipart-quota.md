# Multipart uploads that fit the quota were refused

**Found.** A model that tested the S3 gateway killed a gateway during a part, after which every retry got 403
(`killed_gateway_blocks_part_retry.py`). It also saw a repeated part and many parts refused (`multipart_upload_is_overcharged.py`).

**Cause.** Only a successful attempt discarded earlier ones. Each attempt is a staging file with its own charge.

**Fix.** An attempt that exceeds the quota discards unfinished earlier ones and returns `SlowDown`, so the SDK's retry fits. It first gives
each a new id, so that none can finish during the discard.

**Test.** `test_part_of_a_killed_gateway_does_not_hold_the_quota`.

**Cost and limits.** The second script still fails. A repeated part needs room beside its predecessor, which must survive a failed attempt,
and each part counts as a file.
