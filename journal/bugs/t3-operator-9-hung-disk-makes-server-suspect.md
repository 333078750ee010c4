# One hung disk made its server suspect every 6 s

**Found by** a model that tested the operator's tools (`hung_disk_makes_server_suspect.py`).

**How it showed.** All disks of the server were briefly unhealthy, again and again, so `wait-healthy --for=30s` never succeeded.

**Cause.** The refused deletions on the evacuated disk counted as failed requests of the server.

**Fix.** An error of a request to a disk that its heartbeat calls unhealthy does not count.

**Wrong guess.** The first test passed without the fix: with a short scrub period, successful requests to the other disk reset the count.

**Test.** `DiskHealthTest.HungDiskDoesNotMakeItsServerSuspect` fails without the fix. The script passes in both modes.
