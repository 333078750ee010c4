# A failover discarded all pending stripes

**Found by** a run with 12,000 chunkservers, in which 609 stripes were discarded and nine committed, and a model that tested the limits.

**How it showed.** A job took 20 minutes, so failovers at shorter intervals prevented all parity. In that run 99 further jobs failed, probably because their members had moved.

**Cause.** The progress and the CRCs existed only on the leader. A job also chose its sources before it waited for its rate, and gave up after four attempts.

**Fix.** A new leader asks the encoder for the length and CRC of the stored parity, and continues there. The whole verification still precedes the commit, and idle servers share it.
A waiting request checks its sources every 2 s, and chooses new ones without counting an attempt.

**Test.** `EncodingProgressTest.StripeIsCommittedAfterAFailoverInEachPhase` and `IdleServersShareTheVerification` failed before the fix. `NewLeaderDoesNotCommitDamagedParityOfItsPredecessor` covers the safety of resuming.
`ParityTest.NewLeaderAbortsEncodingAndResumesRebuild` required the old behavior, and now requires that the same stripe is committed. The failures after moves were never reproduced, and that change has no test of its own.

**Open.** Cold stripes are still discarded, and failovers still postpone repair and deletion.
