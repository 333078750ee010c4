# A refused `ftruncate` had removed the data

**Found.** A model that followed up earlier leads set a retention lock between the two mutations that truncate a set-user-ID file.

**Cause.** The mount truncated first and cleared the mode bit second, and reported the second refusal.

**Fix.** The attributes change before a file shrinks. At first they also did before it grew, so a truncation above the quota cleared the bit; growth now comes first.

**Test.** `test_refused_truncation_of_a_set_user_id_file_keeps_its_data` and `test_only_a_successful_truncation_clears_the_set_user_id_bit`.

**Cost and limits.** They remain two mutations. If a retention lock, a withdrawn grant or an outage falls between them, the call fails with the bit cleared or the
file extended, but no data removed.
**Final fix.** From feature level 4, the truncation carries the attributes (`ContentTest.TruncationChangesSizeAndAttributesAtomically`). Level 3 refuses that request, and the mount then sends the two mutations.
A leader of 0.3.0 ignores the attributes, so the mount sets them afterwards, and reports a failure of that as `EIO`.
