# A connected mount reported a false end of file

**Found.** A model that tested the mount saw it behind 160 blocked writers, and after a grant was withdrawn and restored.

**Cause.** With 64 MiB of deferred requests, the mount stopped reading the device, and so its own probes. And a holder released a delegation
for good at its first error.

**Fix.** The mount keeps reading, and fails writes beyond 1 GiB of deferred requests. After `PermissionDenied`, a holder asks again with
each renewal, under a new id.

**Test.** `test_recall_is_answered_behind_many_large_writes` and `DelegationEndsWithItsGrantAndReturnsWithIt`.

**Cost and limits.** Blocked writers can take up to 1 GiB of the mount's memory.
