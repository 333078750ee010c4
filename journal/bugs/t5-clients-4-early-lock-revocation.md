# A wait for another lock counts toward the revocation of a reader

**Found by** a model that tested the clients. A writer waited longer than its timeout for its own team, and then revoked a reader's lock that was a second old.

**Cause.** The client times the writer's whole wait, and the masters store no age of a lock.

**Fix.** The leader adds the blocking session to a refusal, and prefers one without write access. The wait starts again only after a refusal that writers alone caused, so their locks do not hide
that of a reader. The field is not in the log, so this works at level 2.

**Rejected.** Restarting the wait whenever the reported holder changes or has write access would let a reader block the owner without a bound. Adding up the time of all readers revokes a new lock
at once after a long wait.

**Test.** `test_wait_for_another_lock_does_not_revoke_a_reader` and `LockRevocationTest.WaitForAnotherLockDoesNotRevokeAReader` failed before the fix. `OtherLocksDoNotProlongTheLockOfAReader` covers the bound.

**Regressions,** found by a model that tested the fix. With both, a reader blocked the writer without a bound. Each test failed before its fix.

| Script | Cause and fix | Test |
|---|---|---|
| `second_waiter_prevents_lock_revocation.py` | Requests with one first byte shared a wait, which the one behind a writer's lock restarted. The last byte and the kind now separate them | `AnotherWaiterDoesNotProlongTheLockOfAReader` |
| `old_leader_prevents_lock_revocation.py` | The client kept the last blocking writer when a leader of 0.2.0 named none. It now forgets it | `test_reader_is_revoked_after_a_return_to_masters_of_0_2_0` |

**Limits.** Readers whose locks overlap share one wait, or they could take turns without a bound. Masters and clients of 0.2.0 keep the old rule.

**Third regression,** found by a model that tested the fix of the first two. With `last_byte` in the key, a writer that locked a growing file up to its size began a new
wait with each attempt. An owner that changes only the end of its range now keeps its wait (`GrowingRangeContinuesTheWait`).
