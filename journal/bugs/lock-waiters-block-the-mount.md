# Hundreds of waiters for one lock blocked the whole mount

**Found.** A model that tested the clients started 900 threads in a blocking `flock` of one file. One acquired it in 45 s, and calls on another file got no reply for 44 s with `--timeout 10s`.

**Cause.** Each waiter polled the masters with its own commit under the file's FIFO mutex, so a release waited for a commit of every waiter. First attempts waited for that mutex on the request threads, and occupied all of them.

**Fix.** The blocking requests of a file wait in `LockWaiters`, without a thread each. One poller sends their attempts, so a release waits for at most one. A refusal also counts for the waiters with the same mode and range whose owners have no lock.

**Test.** `test_waiters_do_not_occupy_the_request_threads` and `test_waiters_fail_after_one_timeout_of_an_outage` failed before the fix. The other tests of `test_mount_lock_waiters.py` cover conversions, other ranges and signals. In the tester's script, all 900 threads acquire the lock within 10 s of its release, and the other file stalls for 0.1 s.

**Rejected.** Polling only for the first waiter would deadlock a holder that converts its lock behind a waiter for that lock.

**Limits.** Waiters for different ranges still need a commit each, so a further blocking request for that file can wait for one round of them. Requests that do not block use a request thread for their commit, as before.

**Regression,** found by a model that tested this fix. The refusal of an owner with other locks postponed the waiters without locks, but not the reverse, so three such
owners starved a fourth waiter. Only an owner without locks now shares its refusal. `test_owners_with_other_locks_do_not_starve_a_waiter` failed before that.
