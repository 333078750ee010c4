# A server that was drained as unreliable was no fault

**Found by** a model that tested the operator's procedures (`evacuated_server_is_not_reported.py`).

**How it showed.** A server with a lossy link lost all its replicas, while `status` named nothing and no alert could fire.

**Cause.** The fix of [repair-2](repair-2-unreliable-server-never-repaired.md) added the evacuation, but not its report.

**Fix.** Its disks are reported as unhealthy, which fires `RackfsDiskFailed`. A server that stays suspect for an hour has its own alert.

**Test.** `RepeatedFaultTest.ServerThatIsDrainedAsUnreliableIsAFault` fails without the fix.
