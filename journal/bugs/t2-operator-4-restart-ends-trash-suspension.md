# A restart of the masters ended the suspension of trash expiry

**Found by** a model that tested the operator's procedures (`trash_expires_after_restart.py`).

**How it showed.** After a long freeze, `accept-restore` and a rolling restart, trash entries whose lifetime had passed during the freeze were
purged at once.

**Cause.** The fix of [operator-11](operator-11-frozen-cluster-expires-trash.md) kept the end of the freeze only in memory.

**Fix.** From feature level 3 on, the state has the time of the acceptance.

**Test.** `RestoreTest.TrashOutlastsTheAcceptanceAcrossARestartOfAllMasters` failed before the fix.
