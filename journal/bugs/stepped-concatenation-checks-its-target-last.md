# A concatenation in steps reported the quota instead of an invalid target

**Found by** the script of a model that tested [concatenation in steps](concatenation-of-fragmented-ranges.md). No release has it.

**How it showed.** `concat` of 9,000 fragmented sources to an existing path, in a team with a full trash, advised purging the trash. A single command reports that the path exists.

**Cause.** Each step is charged as trash, and only the final one checked the target.

**Fix.** The masters check the target before they tell the client to use steps. That changes only a refusal at level 3.

**Test.** `FragmentedConcatenationTest.ReportsAnInvalidTargetBeforeTheQuota`.

**Cost.** One path lookup for each such refusal.
