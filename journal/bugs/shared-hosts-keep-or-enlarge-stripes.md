# Cold stripes of 0.4.0 on shared hosts can grow, or keep three copies (open)

**Found by** a model that tested the fixes of stripes.

**How it showed.** With two chunkservers on each host, the purge of a sixth of the cold files raised their space from 54 to 60 MiB; 0.4.0 lowered it to 48. With five hosts, on which no code fits, a stripe that was not yet reduced at the upgrade
kept four times its size, and `wait-healthy --encoded` did not end.

**Cause.** The chunkservers of a host now count as one server. A replacement therefore has the narrower code of the hosts, and a reduction needs members on distinct hosts.

**Not fixed.** Either remedy would count the chunkservers of a host as independent failures again. No data is at risk, and more hosts end both cases.

**Tests.** The expected failures `purge_enlarges_a_stripe_on_shared_hosts` and `shared_hosts_never_reduce_a_stripe_of_0_4_0`.
