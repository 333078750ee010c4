# Restarts of masters postponed the repair of crash-looping servers

**Found by** a model that reproduced the documented limits, in simulation.

**How it showed.** The masters restarted in turn while a rack crashed every 2.5 s. Its chunks were never copied elsewhere.

**Cause.** Each master counts the time that a server has missed in its memory, and a majority must find the server unreliable.

**Fix.** For its first seconds, a master asks its peers for their balances and raises its own to the least of them. One request would not do: the master misses the outage during which it starts, and the next one would inherit that deficit.

**Rejected.** The greatest balance would let one master with a lossy path convince every peer that restarts.

**Cost.** About 25 views from each peer have up to three more bytes for each server.

**Test.** `RepeatedFaultTest.CrashLoopIsRepairedBesideRestartsOfMasters` failed before the fix.
