# A read waited 60 s for replicas on dead servers

**Cause.** A read gave up early only if a live replica had also reported damage. If every replica was on a server that the masters had declared dead, it retried until its timeout.

**Fix.** Both cases now end with a retryable `Unavailable`, after two rounds over the replicas with a fresh lookup between them. Dead servers are still tried, because one may have just returned.
A server that is silent but not yet dead is still waited for, since a restart usually ends within the timeout.

**Test.** `ExtentReaderTest.ReadWhoseReplicasAreAllOnDeadServersFailsQuicklyUntilOneReturns`.
