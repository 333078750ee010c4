# Below level 3, a restore could lock the administrator out

**Found by** a model that tested [the fix for repeated keys](operator-14-second-restore-reuses-epoch.md)
(`restore_below_level_3_locks_out_administrator.py`).

**How it showed.** With half of the servers gone and a backup older than the administrator's key, no key could be issued, and `remove-server` needs one.

**Cause.** The rule for a majority covered every team.

**Fix.** Keys of `admin` are exempt. The secret depends on the team, so such a key can equal only an administrator's key of another restore.

**Test.** `RestoreDataTest.KeyAfterARestoreAtLevel2NeedsAMajorityOfTheChunkservers` also requests such a key, which failed before the fix.
