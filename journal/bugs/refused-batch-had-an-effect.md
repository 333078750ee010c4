# A refused batch had published a file

**Found.** A model that reviewed the leader saw it in the code. In the simulation at level 1, a publication exhausted the metadata budget and then returned
`kQuotaExceeded`, although its file existed.

**Cause.** Below level 3 the leader logs each fenced publication of a batch separately, before the batch. A later refusal of the batch, also a retryable one, told the client that nothing had changed.

**Fix.** After such a publication, every error of the batch is one that leaves the outcome in doubt. The client repeats the batch, and ends with the logged
result or `kOutcomeUnknown`. Clients of earlier releases do so too.

**Test.** `ExhaustedBudgetTest.RefusalOfABatchDoesNotDenyItsFencedPublicationAtLevel1`.

**A related lead was false.** A model that tested the core suspected that an administrator's purge fails with its batch at an exhausted budget. No purge
or other cleanup request can be in a batch, and the same test purges beside a refused mutation.
