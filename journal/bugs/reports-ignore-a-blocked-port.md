# `fsck` and `status` called files behind a blocked port readable

**Found by** a model that tested background work. A firewall rejected the TCP port of three racks, whose heartbeats still arrived. `status` advised `fsck`, which exited with 0 beside nine unreadable files.
If those servers also restarted, `status` counted no chunk as unavailable, where 0.4.0 did.

**Cause.** The locations of a lookup regarded only the heartbeats, and not the leader's failing requests. A server that awaits its registration counted as unchecked even while every request for that failed.

**Fix.** The leader marks such a server, and the other masters take the mark from its liveness view. Its replicas are suspect in lookups, so `fsck` asks them and readers try them last. Failures from before a restart do not count against the new boot.

**Wrong guess.** The first fix kept the mark on the leader, but followers answer lookups too.

**Test.** `ReportTest.ChunkBehindBlockedPortsIsUnavailableAlsoAfterARestart`.

**Second fix.** A server that returned at another, blocked address stayed unchecked until it was declared dead, because only the requests to its registered address counted. Those to the new one now count too, unless the registered boot answers.
`ReportTest.ChunkIsUnavailableAfterARestartAtAnotherBlockedAddress` failed before.
