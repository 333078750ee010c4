# A third recovery restored the content of an attacker, and succeeded

**Found by** a model that compared recoveries with recorded trees.

**How it showed.** After a recovery to a time T, a second attack, and a recovery to a later time, another recovery to T put the garbage of the first attack at the path, and exited with 0.

**Cause.** A restored file kept one period in which it had been present. The second recovery replaced the period that contained T.

**Fix.** A recovery extends the period, so it reaches from the file's first arrival to its last deletion. It then includes the stays in the trash. The client takes the file for absent if another one that existed at that time has arrived at its path later.

**Failed.** Reporting two such files as a conflict broke recoveries that alternate between two times.

**Still open.** A recovery to a time between two earlier recoveries can select the wrong file. A list of periods would be exact, but has no bound.

**Test.** `test_third_recovery_restores_the_state_of_the_first`, and `test_recovery_returns_to_a_time_between_alternating_recoveries` for the open part.

**Regression.** A model that tested this fix found that after two recoveries to the same time, one to a time at which the file was absent restored it over a newer file of the owner.
A recovery to a time before the file's last arrival now leaves the period as it is (`test_file_that_was_absent_does_not_replace_one_of_the_owner`). By the code, the same can still follow a second recovery to a later time.
