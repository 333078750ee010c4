# A former grantee's exclusive lock blocked the owner's shared lock

**Found by** a model that tested the system, as a lead.

**How it showed.** A team kept its exclusive lock after its grant had been withdrawn, and the owner's shared lock was refused as long as that session lived.

**Cause.** Only a request for an exclusive lock asked for a revocation, on the assumption that a client without write access holds only shared locks.

**Fix.** A shared request revokes after the timeout too. Each mode has its own wait, or a granted shared lock would restart that of an exclusive one.
The log's rule is unchanged, so this works at level 2.

**Test.** `LockRevocationTest.SharedLockRevokesTheExclusiveLockOfAFormerWriter` failed before the fix.

**Cost.** After the timeout, each refused attempt at a shared lock takes two commits. Any team that can read the file can revoke such a lock.
