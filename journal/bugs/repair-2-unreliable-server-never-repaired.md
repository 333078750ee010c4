# A server that kept failing and returning was never repaired

This covers K19, the rack that is up slightly more than half of the time.

**Found by** a model that tested repair (`crash_looping_server_is_never_repaired.py`, `lossy_rack_is_never_repaired.py`,
`mostly_up_rack_is_never_repaired.py`). K19 came from the journal.

**How it showed.** A chunkserver that was down for 80% of the time in a crash loop, a rack that lost 75% of its packets, and a rack that
was down for 8 s of every 18 s all kept their replicas for ever, and `status` mostly showed them as healthy.

**Cause.** The outage balance counted only silences of at least `liveness.suspect_timeout`, and uptime cancelled outage one for one.

**Fix.** Every master adds up the time that a server misses: whole intervals for a restart or a long silence, and the lost share of
the sequence numbers otherwise. A tenth of all time is forgiven. At two dead timeouts, confirmed by a majority of the masters, the leader
drains the server as it drains a failing disk. It is not declared dead, so the existing test that a mostly-up rack stays alive still holds.

**Guards, each with a test.** A draining disk takes no writes, so a fault of the whole network would have stopped all writes and started
a storm. Nothing is drained for this reason during a mass fault, or while fewer than three other racks are writable. Maintenance does not
count. Two clones that alternate miss nothing.

**Regression of the first version.** The leader judged a mass fault by the number of unreliable servers. A model that tested the fix showed that
after outages of all servers the balances fall through the threshold at different times, so that the last quarter of a healthy cluster was
evacuated: 78 copies for 180 replicas (`cluster_wide_outages_evacuate_healthy_servers.py`). Each master now judges it by the servers with half of the
threshold, and then names none (`UnevenRecoveryFromOutagesOfAllServersCausesNoCopy`).

**Rejected, by reasoning.** Forgiving a quarter of the time: the rack of K19 would gain only 3.5 s in each cycle. Deriving the loss from the
intervals that the request loop sees: a slow loop merges arrivals, so an overloaded master would blame every server.

**Cost.** A server with three outages of nearly a dead timeout within about an hour is now emptied, at the rate of a repair.

**Remains.** `status` shows a crash-looping server as live between a crash and the suspect timeout. The balance is not logged, so it restarts
when a majority of the masters restarts.

**Tests.** `RepeatedFaultTest.ServersInACrashLoopAreDrained` and `RackThatIsUpMostOfTheTimeIsDrained` failed before the fix.
