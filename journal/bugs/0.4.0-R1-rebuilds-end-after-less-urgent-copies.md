# Chunks without any replica were rebuilt after less urgent copies

**Found by** a model that ran a workload with server losses.

**How it showed.** In a simulation with three of ten servers lost, the last of five such chunks was rebuilt after 60 s, and the whole repair took 84 s.

**Cause.** Beside queued copies, a rebuild waited for a third of the rate and kept that share until its end. It reads k bytes for each byte.

**Fix.** An urgent rebuild waits for two thirds. With about that share, the same simulation took 30 s and 78 s (one run each, sampled every 3 s).

**Options.** Pausing all ordinary repair while a rebuild waits would idle the whole cluster for two rebuilds that share one link. The first attempt to reproduce it failed,
because rebuilds that start together with the repair get the full rate.

**Test.** `AbsentMemberTest.UrgentRebuildGetsMostOfTheRateBesideQueuedCopies`.

**Cost.** While it waits, a rebuild keeps twice as much rate from new copies.

**Remains.** A rebuild still copies the intact blocks of a damaged replica at 1/k of its rate.
