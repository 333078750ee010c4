# A wait for another lock counts toward the revocation of a reader

**Found by** a model that tested the clients. A writer waited longer than its timeout for its own team, and then revoked a reader's lock that was a second old.

**Cause.** The client times the writer's whole wait, and the masters store no age of a lock.

**Open.** No fix was built. Restarting the wait whenever the holder changes or has write access would let a reader block the owner without a bound.

**Test.** `wait_for_another_lock_does_not_revoke_a_reader` is an expected failure.
