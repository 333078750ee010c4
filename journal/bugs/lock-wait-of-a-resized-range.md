# The wait of a resized lock range ends too late or never counts

**Found by** a model that tested the [fix for growing ranges](t5-clients-4-early-lock-revocation.md) on two mounts.

- A writer was refused [0,10), got [0,20) and unlocked. One timeout later, its first attempt for [0,30) revoked a reader's new lock.
- Two owners of one client that retried the same growing range never revoked a reader.

**Cause.** A refusal found its predecessor by owner and moved it to the new range, but a grant erased only the exact range. The one entry of a range
also stored only its latest owner, so the other owner found no predecessor, and started a wait that both then shared.

**Fix.** Refusals and grants use one relation, `IsRetriedBy`. With the same file, first byte, kind and mode, a request retries a refusal if it contains its range, or if it has
its owner and still overlaps the conflicting lock. A refusal continues the earliest such wait, and a grant ends them all. No format or message changes.

**Rejected** without a run. A key with the owner starts a new wait for each process of a shell loop. A grant that erases every range of its owner lets
a writer's short lock restart its wait for a longer one without a bound. Containment alone loses the wait of a shrinking range.

**Test.** `GrantEndsTheWaitOfAResizedRange` and `ResizedRangesOfTwoOwnersRevokeAReader` of `LockRevocationTest` failed before the fix.
`GrantOutsideTheLockOfAReaderDoesNotEndTheWait` and `RefusalByAWriterEndsTheWaitOfAContainedRange` cover behavior that must not change.

**Limit.** As in 0.2.0, a range with another first byte has its own wait.
