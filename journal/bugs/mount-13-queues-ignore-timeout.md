# Queued calls ignored the timeout

**Found.** A model that tested the mount made 640 calls without a master. With a timeout of 5 s, the last returned after 50 s.

**Cause.** Deferred requests had no deadline, and ran 64 at a time. Lock calls of one file, and the last writes of an ending mount, also ran
in sequence.

**Fix.** A request that has been deferred for the timeout fails if another one has failed meanwhile, so a queue that advances loses nothing.
Lock calls share the timeout of their predecessor, and the last writes run in parallel.

**Test.** `test_waiting_calls_share_the_timeout`. In `queued_requests_exceed_timeout.py`, the longest call took 9.9 s. The other two changes
have no test.

**Cost and limits.** A call can take twice the timeout.

**Failed attempts.** At first an expired write was not recorded, so the next `fsync` succeeded, and an expired flush kept its locks. A model
that reviewed the change found it (review2-3); `test_write_that_expires_in_the_queue_fails_its_descriptor` shows it.
