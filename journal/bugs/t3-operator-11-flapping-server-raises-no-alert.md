# A chunkserver that kept failing raised no alert

**Found by** a model that tested the operator's tools (`flapping_server_raises_no_alert.py`).

**How it showed.** A server that was down for 8 s and up for 14 s was evacuated, but no rule fired in three hours.

**Cause.** The leader reports either the server or its disks, so each series had gaps, which restart the `for` of a rule.

**Fix.** `RackfsChunkserverSuspect` counts a server that was suspect at any time in the last ten minutes. A rule over all faults of a server would
have repeated the alerts for dead servers and failed disks.

**Test.** The case with an alternating series in `test_fault_fires_exactly_its_alerts` failed before the fix.
