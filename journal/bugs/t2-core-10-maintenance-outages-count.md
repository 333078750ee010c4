# Outages during maintenance shortened the next dead timeout

**Found by** a model that tested the core, by reading. The simulation confirmed it; no real process showed it.

**How it showed.** After three reboots within a maintenance window, a rack was declared dead within 6 s of a dead timeout of 10 s.

**Cause.** The reliability tracker ignored excused outages, but the balance that is carried into the next outage did not.

**Fix.** Both ignore them.

**Test.** `RepeatedFaultTest.OutagesDuringMaintenanceDoNotShortenTheNextDeadTimeout` fails without the fix.
