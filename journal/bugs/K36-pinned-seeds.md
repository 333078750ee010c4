# Pinned seeds no longer replayed their schedules

**Found by** a model that [reviewed changed tests](../reviews.md). CI ran eleven seeds that had once failed.

**Cause.** A seed replays only on its own revision. Each new fault kind, and any change of the product's timing, gives it another schedule.

**Fix.** Each of the six [causes](../simulation.md#failing-seeds) now has a test that builds its situation and asserts that it was reached. The pinned seeds are removed.
Three of those tests are new:

| Seeds | Test | With the original fix reverted |
|---|---|---|
| 794 | `ServerWhoseStartUpOutlastsItsDiskFaultMayBeDeclaredDead` | Fails |
| 36093 | `CommandAboveTheLimitIsAdmittedWhileNoneIsPending` | Fails |
| 3027, 3749, 4987, 9890, 10654 | `WritesAreRefusedOnlyUntilTheMastersLearnOfFreedSpace` | Not applicable: the simulator's probe was wrong. It allows a minute for the recovery, and this test 10 s |
