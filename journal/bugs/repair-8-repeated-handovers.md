# Repeated handovers took over 15 s

**Found by** a model that tested repair and failover (`repeated_handovers_exceed_failover_bound.py`).

**How it showed.** A client was cut off from each new leader in turn. Its refusals lasted 4, 6, 10 and 19 s.

**Cause.** A leader waits twice as long before each further handover, and only a handover served such a client.

**Fix.** [Relaying](K23-leader-unreachable-for-some-clients.md) serves the client without one. Twelve partitions in a row took 3.4 to 6.7 s each.
The backoff stays, because it keeps a fault that follows the leader from causing an election every few seconds.

**What remains.** Clients of earlier releases do not ask for relaying.

**Test.** `RequestRelayTest.WritesAndKeepsItsSessionWhileTheLeaderStays`.
