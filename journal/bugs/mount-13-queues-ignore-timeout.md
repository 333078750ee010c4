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

**Second fix.** A deferred request started when its predecessor timed out, just before its own expiry, and then got a full timeout. After a failure, deferred requests now start
only once the masters have answered a query (`OutageCheck`), and otherwise expire in the queue. With 200 calls, paused masters and `--timeout=3s`, the longest took 5.9 s before, and
now stays below the test's limit of 4.5 s. `test_deferred_calls_start_only_after_the_masters_have_answered` fails without the fix. Each failure can delay the queue by one round trip.

**What remains.** With only the chunkservers paused, that query succeeds, and the longest of 200 reads took 6.2 s. `queued_call_fails_after_one_timeout` now shows that case. A flush never expires, because it releases
locks. Answering a started request early was rejected: a change would take effect after later calls, and the kernel could forget a node that the operation uses. A complete fix needs a start time for each call of the library.
