# At level 1, a refused S3 part discarded an acknowledged one

**Found by** a model that tested the client fixes. Of two concurrent attempts at a part, one exceeded the quota. The other got 200, but ListParts had no part, in 58 of 723 rounds.

**Cause.** A refused attempt discards the unfinished ones that may hold its quota, after it has fenced them with a new file id. At level 1 the id stays, so one could finish before the discard.
[Ordering simultaneous attempts](t5-clients-5-simultaneous-parts-stay-charged.md) made that more frequent.

**Fix.** Only an attempt whose id has changed is discarded.

**Test.** `test_refused_part_at_level_1_discards_no_running_attempt` failed before.

**Cost.** At level 1, as in 0.2.0, the part of a killed gateway holds its quota until another attempt succeeds or the upload ends (`part_of_a_killed_gateway_at_level_1_holds_no_quota`).
A discard has no condition at that level.

The discard without a fence was thus the failed attempt to free that quota. A killed gateway cannot be told from a paused one, which can finish its part between any check and the discard.
