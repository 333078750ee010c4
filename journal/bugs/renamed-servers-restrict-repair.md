# Renamed chunkservers restricted repair

**Symptom.** After three of five chunkservers had returned with their disks under new names, the loss of a rack was not repaired for 30 minutes.

**Cause.** The old names stay in the server table without disks and never send a heartbeat. `IsMassFault` counted them as silent servers.

**Fix.** It ignores servers without disks, in the count of all servers too. `tests/cluster/storage/test_renamed_servers.py` fails with 0.3.0.
