# A mapping gets `SIGBUS` after a write that failed with a lost lock

**Found by** a model that tested the [fix for failed writes](mapping-fails-after-failed-write.md). It locked and mapped a file, paused the mount beyond `session.timeout`,
and wrote. The write failed, as promised, but so did the next page fault, although the manual said that mappings stay readable.

**Cause.** A page read verifies the locks.

**Tried and reverted.** A page read skipped that check once a write had failed for its descriptor. Another model then showed that the admitted page enters the cache of the
inode: `sendfile`, and the mapping of a reader whose own lock had expired, returned the next holder's writes without an error.

**Outcome.** The error is right, since reads fail after the loss of a lock. The manual's sentence was too broad, and is corrected.

**Test.** `test_page_fault_fails_after_the_loss_of_a_lock`.
