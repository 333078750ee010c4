# One slow disk made a rack repair exceed its bound

**Symptom.** With one disk of 48 at 4 s for each call, just below the stall timeout, a short rack repair took 30 to 33 s against bounds of 21 to 22 s.

**Cause.** The choice of sources and destinations ignored the speed of a healthy disk, and a task on that disk ran until its timeout.

**Fix.** A chunkserver reports a disk as slow while single operations take over a second, and repair uses it only if it has no other. Ranking by the
mean wait was rejected: client queues raise that, although repair gets its share regardless. The repair now takes 19.9 s against 21.6 s.

**Test.** `DiskHealthTest.RackRepairAvoidsADiskWhoseOperationsTakeSeconds`.
