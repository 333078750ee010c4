# Operations that waited for the client's memory outlasted many timeouts

**Found by** a model that tested the flow control. With a timeout of 4 s and no reachable server, the last of 400 reads of 1 MiB failed after 40 s. In 0.4.0 that took 8 s.

**Cause.** The fix for a mount's many files restarted the timeout of the queue whenever its head got memory. A failed operation frees memory too, so each wave of failures gave the rest another timeout.

**Fix.** Only a commit or a completed read of a holder restarts it. Other reads do not count, because a healthy stream would otherwise prolong the queue of unavailable files.

**Test.** `QueuedOperationsTest`. Its two tests of an outage fail without the fix.

**Cost.** None known. An operation that gets memory just before its timeout still has a second one, as in 0.4.0.
