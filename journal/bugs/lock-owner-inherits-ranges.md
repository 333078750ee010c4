# A new open file description inherited the locks of a closed one

**Found.** A model read it in the code. After a `close` during an outage, a lock on byte 0 stayed as long as a later descriptor that had only locked
byte 1.

**Cause.** The owner of such a lock derives from a kernel address, which a later `open` reuses. A lock request between the failed release and its
retry moved all ranges of the owner to the new descriptor.

**Fix.** The release of a descriptor marks its owners as pending, like that of a process. The owner's next request then releases the old ranges first.

**Test.** `test_new_description_inherits_no_lock_of_a_closed_one`.

**Failed attempts.** Opening up to 32 descriptors after the outage never showed the bug. An `open` directly after the `close` did.

**Cost and limits.** No request is added. A release that the mount begins only after the next `open` and lock request is not covered; 359 attempts on
a loaded machine did not produce that order.
