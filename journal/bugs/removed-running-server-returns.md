# `remove-server` returned a running, drained server to service

**Found by** a model that tested the operator's tools, as a lead. The command succeeded, and the server was live and writable a moment later. An operator who
then discarded its disks would have lost the replicas written since.

**Cause.** Its next heartbeat registered it as a new server, and a disk that changes its server loses its drain flag.

**Fix.** The leader does not register a process whose name and boot id belong to a removed server, and logs that once. A restart adds the server again, as before.
The log is unchanged, so this works at every feature level.

**Rejected.** Refusing the command for a live server would also refuse it for some seconds after that server was stopped.

**Cost.** A server that was removed while it was cut off needs a restart before its replicas count again.

**Test.** `test_removed_server_returns_only_after_a_restart` failed before the fix.
