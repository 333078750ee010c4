# A replaced disk blocked the drain of its server

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** In a restored cluster with a lost chunk, `drain` of a healthy server never ended, and asked to start a disk that was running.

**Cause.** [An unavailable disk may hold the lost chunk](t3-operator-10-dead-server-with-moved-replica.md). That rule also covered the record of
a former disk at the same path.

**Fix.** A replaced disk is exempt: it has left the server, so removing the server does not give it up. `status` uses the same definition.

**Test.** `RestoreDataTest.ReplacedDiskDoesNotBlockADrainWhileAChunkIsLost` failed before the fix.

**Cost.** A disk that is still in the host counts as replaced once another one is in service at its path, so it no longer blocks either.
