# A mount kept writing after its lock was revoked

**Found.** A model that tested the clients lowered a lock holder's grant to `read`, let the owner revoke the lock, and restored the grant. The former holder's write replaced the owner's.

**Cause.** The log fenced a write only if the session of its lock had ended, and a revocation leaves the session alive. The mount checked its locks only for reads.

**Fix.** From level 3, a revocation leaves a record in the session, and requests that name this session and file fail until a lock request without that name, which is the mount's last release. Once a lock request has told the mount of the loss,
the mount also fences its writes itself, at every level.

**Test.** `RevocationFencesTheHolderUntilItsLastRelease` and `test_mount_with_a_revoked_lock_cannot_write`. `revoked_lock_does_not_fence_writes.py` gets `EIO`.

**Regression.** A mount of 0.2.0 names its session in its last release too, so its records were never freed and used up the team's locks
(`revocations_exhaust_lock_limit.py`, by a model that tested the fix). A release now keeps the record only with a flag that older clients do not send.

**Cost and limits.** The record counts as one lock of the team until then, or until the session ends. At level 2, writes succeed until the mount reads the file or changes a lock on it.

**Rejected.** Requiring a lock on the written file would break programs that lock another file, and would fail a write that overlaps an unlock.
