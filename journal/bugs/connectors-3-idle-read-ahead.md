# Idle descriptors of a mount held 3 MiB each

**Found.** A model that tested the clients and connectors read a little from each of 500 descriptors, and the mount grew to 1.5 GB.

**Cause.** Each cursor kept blocks that had already left the client's memory budget.

**Fix.** At most 32 cursors have a stream, and a new one takes the slot of one that has been idle for a second.

**Test.** `test_idle_descriptors_hold_no_read_ahead`. The peak of `idle_descriptors_exceed_memory_budget.py` is 216 MiB.

**Cost and limits.** Further sequential readers get no read-ahead; not timed.
