# After a mass restart, registered servers waited for the leader's pass

**Found by** [the run with 12,000 servers](../fleet-runs.md), in which at most 41 were live for 3 s, and appends waited 17.6 s.

**Cause.** That run's log shows that registration did not stall: 1,000 servers were registered 4.3 s after the power returned, but that many were writable only after 7.1 s. The live count rose in steps: 41, 1,524, 2,259, 2,264.
The leader refreshed a changed server only between its passes over all servers, which then take seconds. A server waited for that twice, after its registration and after its reconciliation.

**Fix.** A pass refreshes the changed servers first.

**Not verified** at the full count, so the 15 s are not shown to hold. The simulator has no test for it, because its passes take no CPU time.
