# A disconnected mount with many open files gave a false end of file

**Found.** A model that tested the clients cut off a mount with 2,000 open files. 18 and 19 of 20 reads missed an acknowledged append.

**Cause.** Each size was extended by a probe of about 1 ms, and the leader waits only 600 ms longer than the mount.

**Fix.** The mount extends a size with two notifications, which wait for no request, as its watchdog does.

**Test.** The tester's script now gives no false end. `test_lapse_extends_sizes_without_a_request_for_each` counts the mount's `read` calls during a lapse with 200
open files: 3,286 in the build that the tester had, and none now. No test bounds the time of the notifications.
