# A refused lock kept a file failing after the loss of a session

**Found.** A model that tested the clients paused a mount with two SQLite connections beyond the session timeout. The second tried a query before the first had rolled back,
and the file then failed for every process.

**Cause.** The mount recorded the range of every failed lock, to release it later. A loss ends when all ranges are unlocked, and no program unlocks what it was refused.

**Fix.** Only a lock with an unknown outcome is recorded, and separately. Such a range is released at `close`, but ties no read or write to the session.

**Test.** `test_refused_lock_does_not_prolong_the_loss_of_another` and `test_lock_with_an_unknown_outcome_ties_no_write_to_the_session`.

**Failed attempts.** The first fix dropped such ranges only when other locks were lost. A model that tested it let the session expire later, and the file failed again (r2-clients-6).
