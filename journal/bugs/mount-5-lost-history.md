# A mount served the lost history after a restore

**Found.** A model that tested the mount and one that tested the operator's tools kept files open across a restore. They read lost bytes, a
false end of file and a lost size.

**Cause.** Delegations, kernel sizes and the directory tracker assumed that versions never decrease.

**Fix.** At a rollback, the holder acquires each delegation again and forgets its versions. The mount takes the next size whatever its
version, checks all directories, and fails the descriptors that were open, since what they read, wrote or locked may be lost.

**Test.** `test_restore_ends_descriptors_and_cached_state`. `open_file_keeps_lost_history.py` and both modes of
`mount_keeps_lost_state_after_restore.py` pass.

**Cost and limits.** Descriptors of unchanged files fail too.
