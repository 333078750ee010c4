# A hung disk keeps a new chunk from ever getting parity

**Found by** the simulator's [checks of margins](../simulating-margins.md), in 10 of 194 seeds. It was not reproduced on real processes.

**Symptom.** A chunk was sealed while one of its replicas was on a hung disk or behind a blocked port. The masters replaced that replica, but the chunk stayed without parity and
did not become cold for as long as the fault lasted. The last, narrow cold stripe of its team waited too.

**Cause.** Only a confirmed chunk is encoded. `SealConfirmer` waited for every replica of the time of the seal, until its disk answered or was dead. A server that sends heartbeats is never dead.

**Fix.** After a failed batch, the confirmer stops waiting for the replicas that the disk no longer lists. Doing that before each batch would also work, but would scan the waiting replicas of healthy disks.
The first guess was that a waiting repair paused the encoding; a trace of the throttle refuted it.

**Tests.** `UnconfirmedSealTest`, whose two cases fail without the fix.

**Cost.** None for a disk that answers. Such a chunk still waits for the evacuation of the disk, which starts after twice `liveness.dead_timeout`.
