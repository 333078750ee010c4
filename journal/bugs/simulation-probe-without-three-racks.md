# The simulation required a write while fewer than three racks could take one

**Found by** a run of 5,000 new seeds on cc707c7. Seeds 701500, 703376 and 704688 failed with "service did not return".

**Cause.** A disk operation that starts during a slowdown of 1,000 times keeps its duration after the faults have officially ended: 71 to 179 s in these
runs. Two had lost one of four racks and had the only disk of a second in such an operation. The third had both disks of one of its three racks in one.
The refusal was correct (invariant 3). The probe allowed for this only in a cluster of exactly three disks.

**Fix.** The probe's deadline is one minute, or 5 s after three racks that are not lost have a disk outside such an operation, whichever is later.
Waiting for all slowed operations also passed, but would accept a cluster that does not use its spare disks.

**Test.** The three seeds on that commit. Later changes can alter their schedules.
