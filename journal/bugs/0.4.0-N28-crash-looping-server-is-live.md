# `status` showed a crash-looping server as live

**Found by** the model that made the leader [drain unreliable servers](repair-2-unreliable-server-never-repaired.md).

**How it showed.** A server that restarted within the suspect timeout was no fault until it had missed two dead timeouts, which takes at least eleven minutes.

**Cause.** `status` had only the server's present state and the verdict that starts its drain.

**Fix.** The leader names a server as `restarting` while its last three restarts are within `liveness.dead_timeout`. Restarts during maintenance do not count. A new leader counts from zero.

**Test.** `RepeatedFaultTest.ServerInACrashLoopIsAFaultBetweenItsCrashes`.
