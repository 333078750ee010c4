# A backup to a full local disk advised `trash purge` (user-12)

**Found by** a model that followed the manual as an operator. The advice destroys the trash and frees nothing there. A corrupt backup file likewise advised `fsck`.

**Cause.** The corrective action was chosen by the error's code alone.

**Fix.** Only the commands that run a client add those two actions.

**Test.** `OnlyErrorsOfTheClusterGetItsCorrectiveActions` in `exit_status_test.cc`.

**Cost.** None.
