# An old refusal revoked a new shared lock

**Found.** A model that tested the mount was refused a lock once, and much later got it beside a reader that had blocked nobody.

**Cause.** Only a success cleared the time of the first refusal.

**Fix.** An attempt revokes only after it has met a conflict itself. The wait starts again if two attempts are over a second apart and meet
different owners, or are over twice the timeout apart.

**Test.** `LockRevocationTest`.

**Cost and limits.** A revocation takes two commits. The masters do not store the age of a lock, so an owner that unlocks and locks again
between two attempts still counts as one wait.
