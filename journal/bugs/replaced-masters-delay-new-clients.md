# Replaced masters delayed clients with the old configuration

**Found by** a model that tested the operator's tools.

**How it showed.** With two of three configured masters replaced but running, the slowest of 400 `mkdir` commands took 16 s. With those two stopped, it took 3.7 s.

**Cause.** A replaced master knows no leader, which the client took for an election. It stayed there for four paced probes, and then chose another master at random,
often a replaced one again. It also ignored every fourth leader hint, even one that named a master that it had not tried.

**Fix.** Until its first success, a client that meets such a master, or cannot connect, continues with one that the call has not tried. A hint that names such a master is always followed.

**Wrong guess.** The first version changed only the reaction to "no leader". With the replaced masters stopped, the random choice still took up to 3.6 s.

**Tests.** Both tests of `ReplacedMasterTest` failed before the fix. With four of five masters replaced, a simulated first request could take over 28 s, and now takes less than 1 s.

**Cost and limits.** A client whose first query or first request for the leader falls into an election connects to each master sooner, at the same probe rate. That was not measured with
[many clients](../many-clients.md). After a failover, an established client can still spend four probes at a replaced master.
