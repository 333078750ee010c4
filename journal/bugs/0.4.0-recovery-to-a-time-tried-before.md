# A recovery to a time that had been tried before changed nothing

**Found by** a model that tested the fixes of the recovery (`recovery_to_an_earlier_tried_time_changes_nothing.py`). No release has the bug.

**How it showed.** Recoveries to the times A, B and A left the state of B, with exit status 0.

**Cause.** A repetition keeps what the owner has stored since the first recovery, and took the files that the recovery to B had restored for such writes.

**Fix.** A file that any recovery has restored is no write of the owner.

**Test.** `test_recovery_returns_to_a_time_that_was_tried_before`.
