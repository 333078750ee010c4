# The simulation read files while a fault was still in effect

**Found by** a run of 1,500 new seeds, one of which failed with "no replica on a live server is intact".

**How it showed.** One rack was lost, the replica in a second was damaged, and the server with the third refused connections.

**Cause.** That server had started while its only disk was slowed 1,000 times. The operation ended 107 s after the faults had officially ended, and the
server then registered. The system's answer, `Unavailable`, was correct.

**Fix.** If a rack is lost, the verification waits for the end of the slowed operations, as the write probe of a cluster without a spare disk already did.
The reads and their checks are unchanged.

**Test.** The seed passed with this change on the commit at which it had failed. Later changes alter its schedule.
