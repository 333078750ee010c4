# The child of a `fork()` deadlocked in the buffer pool

**Found.** A model that tested the clients forked while other threads were reading.

**Cause.** The child inherited the locked mutex of the pool.

**Fix.** `fork()` takes that mutex first.

**Test.** `HostProcessTest.ChildOfAForkCanUseTheBufferPool`.
