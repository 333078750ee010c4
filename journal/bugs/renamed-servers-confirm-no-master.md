# Renamed chunkservers did not confirm starting masters

**Found by** a model that tested [the fix for new servers](new-server-confirms-rolled-back-masters.md), which caused it.

**How it showed.** After all chunkservers were renamed during a full restart, the masters served no client until `liveness.dead_timeout` had passed.

**Cause.** Only a registered name confirmed the masters, and a new name cannot register its disks until the old one is dead.

**Fix.** A heartbeat also counts for the server that owns one of its disks, by the rule that the registrar already had. Such a heartbeat
also reveals a later restore, and then confirms nothing.

**Cost.** A copy of a listed server's disk counts as that server, so it confirms masters whose lost changes it has missed too.

**Tests.** `RenamedServerConfirmsStartingMasters` failed before the fix. `RenamedServerOfALaterRestoreDoesNotConfirmSupersededMasters` covers the later restore.
