# A master that led directly after its start called readable data unavailable

**Found by** `SingleCopyTest.DrainCopiesWithoutDecodingAndKeepsTheSpreadAcrossAFailover`, when another change had altered its schedule. For 200 ms, `status` counted 35 of 72 chunks as unavailable, and a stripe as eight members short.

**Cause.** The master won its election before the first heartbeat of most servers was due, and counted those as failed. The lowest margin also counted the members on disks that only await their inventory.

**Fix.** Until the suspect timeout, such a disk is unchecked, like one that awaits its registration. The reported margin omits the unchecked members; the headline says that they are still being examined.

**Test.** `SingleCopyTest.MastersThatHaveJustStartedCallNoDataUnavailable`, which failed for 7 of 10 seeds.
