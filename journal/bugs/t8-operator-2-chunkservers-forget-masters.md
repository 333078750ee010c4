# Running chunkservers forgot the replacement masters

**Found by** a model that tested the operator's tools (`chunkservers_forget_replacement_masters.py`).

**How it showed.** All masters had been replaced, and a replaced one ran again. After an outage of 18 s, the current masters heard no chunkserver and served nothing.

**Cause.** Learned addresses were stored only in the heartbeat replies, and each reply of the replaced master erased the old ones.

**Fix.** A chunkserver keeps a learned address like a configured one.

**Cost.** It sends heartbeats to each former master until it restarts.

**Test.** `HeartbeatTest.KeepsALearnedAddressThatTheOnlyRunningMasterLacks` failed before the fix.
