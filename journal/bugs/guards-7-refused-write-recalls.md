# A refused write recalled another team's delegation

**Found.** A model that tested the guards truncated a file without a grant, and could tell from the delay that it existed.

**Cause.** The leader resolved the target as a server, before any access check.

**Fix.** It resolves the target as the caller, and recalls only with write access.

**Test.** `DelegationRecallTest.RefusedWriteRecallsNothing`.
