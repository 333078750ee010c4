# A waiting `replace-master` made healthy leaders hand over

**Found by** a model that tested the operator's procedures (`replace_master_causes_failovers.py`).

**How it showed.** On an idle cluster the leader changed every 4 to 10 s while the new master caught up, with a false warning about its firewall.

**Cause.** The client repeats a slow request at the followers. They counted new requests and the leader none, which is how a leader without a route
to its clients looks.

**Fix.** An administration request counts at the leader for as long as it waits. Removing the handover for clients was considered, since followers
now relay requests. It stays because it restores the direct route, and serves clients of earlier releases.

**Test.** `ConnectivityTest.LeaderStaysWhileItsOnlyRequestWaitsForANewMaster` fails without the fix, at a handover cost of 500 ms.
At the default cost, relaying hid the bug in that simulation.
