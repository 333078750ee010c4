# A refused `ftruncate` had removed the data

**Found.** A model that followed up earlier leads set a retention lock between the two mutations that truncate a set-user-ID file.

**Cause.** The mount truncated first and cleared the mode bit second, and reported the second refusal.

**Fix.** The attributes change first.

**Test.** `test_refused_truncation_of_a_set_user_id_file_keeps_its_data`.

**Cost and limits.** A truncation that is refused after that has cleared the bit. One atomic mutation would need a new log command.
