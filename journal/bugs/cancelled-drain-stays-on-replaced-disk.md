# A cancelled drain stayed on a disk that had been replaced

**Found by** the simulation, in one of 5,000 seeds (914775 on 8b455b2). No release has it.

**How it showed.** A disk was replaced, its server was drained, the drain was cancelled, and the first disk returned. It was still draining, which left too few racks
for writes.

**Cause.** A cancellation [keeps the mark of a removed disk](t5-operator-2-former-disks-are-faults.md). A disk counted as removed if it was absent and its path had not
failed, which is also true if another disk works at that path.

**Wrong guess.** A delayed drain request that was applied after its cancellation. A log of the requests showed that each cancellation came last.

**Fix.** A replaced disk does not count as removed, so the cancellation clears its mark.

**Test.** `DrainTest.CancellationCoversAReplacedDiskThatReturns` failed before the fix. The seed passes with the fix applied to its revision.
