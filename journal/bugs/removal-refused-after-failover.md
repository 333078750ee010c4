# `remove-server` refused a drained server just after a failover

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** `drain` said "safe to remove", and `remove-server` then said "drain it first". A repetition succeeded. In a simulation, this happened just after a failover.

**Cause.** The removal checks again that the server's unlisted replicas are not needed. A new leader must first hear the other servers and repeat their verifications, and the request did not wait for that.

**Fix.** The leader repeats the check for up to a second.

**Test.** `ReplicaReleaseTest.DrainedServerIsRemovedJustAfterAFailover`.

**Unchanged.** The removal is still refused while another holder of those chunks is suspect, because the drained server may then be needed, and if the verifications take longer. A refusal now takes a second.

**Later check.** The lead did not repeat after the fix: 18 removals directly after the drain of a server or rack, under load and with the server running or stopped, all succeeded.
