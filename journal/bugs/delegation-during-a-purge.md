# A delegation outlives a visible purge

**Found by** a model that checked a record of requests with a stricter checker. `GetCurrentState()` returned a state after a query had found the file purged,
in 13 of 20 tries with a client timeout of 150 ms, and only before the purge was acknowledged.

**Cause,** from the code. A purge recalls delegations after its commit, and delays only its acknowledgement. Why a short timeout widens that interval is unknown.

**Status.** Open; no fix was tried. The recall would have to precede the commit.

**Test.** `test_delegation_ends_before_a_purge_is_visible` is an expected failure. It delays the recall by pausing the holder.
