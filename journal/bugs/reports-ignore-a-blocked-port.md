# `fsck` and `status` called files behind a blocked port readable

**Found by** a model that tested background work. A firewall rejected the TCP port of three racks, whose heartbeats still arrived. `status` advised `fsck`, which exited with 0 beside nine unreadable files.
If those servers also restarted, `status` counted no chunk as unavailable, where 0.4.0 did.

**Cause.** The locations of a lookup regarded only the heartbeats, and not the leader's failing requests. A server that awaits its registration counted as unchecked even while every request for that failed.

**Fix.** The leader marks such a server, and the other masters take the mark from its liveness view. Its replicas are suspect in lookups, so `fsck` asks them and readers try them last. Failures from before a restart do not count against the new boot.

**Wrong guess.** The first fix kept the mark on the leader, but followers answer lookups too.

**Test.** `ReportTest.ChunkBehindBlockedPortsIsUnavailableAlsoAfterARestart`.

**Limit.** A server that returns at another, blocked address is still unchecked until it is declared dead.
