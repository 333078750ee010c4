# A cold stripe was removed while it was the only source of a chunk

**Found by** a model that followed the leads of the design review.

**How it showed.** The three servers of a restored member failed, the other files of its stripe were purged within the dead timeout, and the readable file was lost.

**Cause.** The leader and the log counted every replica whose server was not declared dead.

**Fix.** A member [leaves a stripe](../stripe-release.md) only with three copies on healthy disks. A job whose commit has timed out now also waits for its outcome, because its abort could have removed the committed stripe.

**Rejected.** A shorter dead timeout would only narrow the window.

**Test.** `StripeReleaseTest.ColdStripeStaysWhileTheCopiesOfAMemberAreSilent` failed before the fix. `ColdStripeTest.Level5*` cover the log. The late commit has no test.

**Cost.** A stripe waits for silent servers.
