# A write beside an unlock escaped the fence of a revoked lock

**Found.** A model that tested [the fence](t3-clients-5-revoked-lock.md) unlocked one of two revoked ranges while another thread wrote to the other. The write replaced the data of the next holder.

**Cause.** Any lock request removed the record of the revocation. The mount's own fence began only with the reply, and did not reach a write that had already begun.

**Fix.** A release keeps the record. Only a new lock removes it, which the mount cannot acquire while it has a lost one.

**Test.** `RevocationFencesTheHolderUntilItsNextLock`, and `write_beside_unlock_escapes_fence.py`.

**Cost.** The record of a file that is never locked again stays until the session ends.
