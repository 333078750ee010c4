# A write beside an unlock escaped the fence of a revoked lock

**Found.** A model that tested [the fence](t3-clients-5-revoked-lock.md) unlocked one of two revoked ranges while another thread wrote to the other. The write replaced the data of the next holder.

**Cause.** Any lock request removed the record of the revocation. The mount's own fence began only with the reply, and did not reach a write that had already begun.

**Fix.** A release that carries `lock_session_id` keeps the record. The mount leaves that field out only when it releases its last range.

**Test.** `RevocationFencesTheHolderUntilItsLastRelease`, and `write_beside_unlock_escapes_fence.py`.

**Failed attempts.** The first version kept the record across every release. The same tester then exhausted a team's 16,384 locks with records of closed files (r4-clients-3, `revocations_exhaust_lock_limit.py`).
