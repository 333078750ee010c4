# Copies from blocked servers delayed each step of an encoding

**Found** by a model that changed the placement: `CopiesFromBlockedPortsDoNotPauseEncodingForEver` failed for its seed. It failed for 1 of 24 seeds before that change, and for 3 of 24 after it.

**Cause.** A copy whose sources are all unreachable has the lowest priority, but reserved the whole background rate of its destination for the 30 to 45 s until its timeout. Each of the eight transfers of a stripe could wait for one.

**Fix.** Such attempts, like the further ones for a lost chunk, get half of the repair rate.

**Cost.** A further attempt that succeeds takes twice as long, and does not start while other copies use half of a resource.

**Test.** That test, unchanged, passes for 30 of 30 seeds.
