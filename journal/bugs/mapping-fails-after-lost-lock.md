# A mapping got `SIGBUS` after a write that failed with a lost lock

**Found.** A model that tested the [fix for failed writes](mapping-fails-after-failed-write.md) locked and mapped a file, paused the mount beyond `session.timeout`, and wrote. The write failed, as promised, but so did the next page fault.

**Cause.** A page read ignored the failed write, but still verified the locks.

**Fix.** A page read skips that check if a write has failed for its writable descriptor, whose other calls report that failure.

**Test.** `test_mapping_is_readable_after_a_write_with_a_lost_lock`. The tester's script passes.

**Cost.** Such a mapping can show the writes of the lock's next holder, and other mappings of the file on that mount share its pages.

**Rejected.** Exempting every page read would give a program that only reads under its lock the next holder's writes without any error. Its page faults still fail.
