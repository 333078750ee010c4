# Below level 3, a failover failed deletes and renames

**Found.** A model that reviewed the fixes of the gateway restarted the leader at level 2. S3 deletes got 500, and a mount's `rmdir` and
`rename` got `EIO` (`delete_fails_at_failover_below_level_3.py`).

**Cause.** Both sent a field of level 3 and fell back after its refusal. After an attempt at a dying leader, that refusal becomes an unknown
outcome, and rightly so: a leader of 0.2.0 ignores the field and applies the request.

**Fix.** The leader drops these fields below level 3, and both fallbacks are gone.

**Test.** `FaultyClientTest.RemovalWithLevel3OptionsIsNotRefusedAtLevel2`.

**Cost and limits.** A program that sets these options is not told that they are ignored.
