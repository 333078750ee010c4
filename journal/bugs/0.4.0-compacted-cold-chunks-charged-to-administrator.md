# Compacted cold chunks were charged to the administrator

**Found by** a model that tested the second batch of fixes.

**How it showed.** After the compaction of a team's cold files, `team list` showed their unreferenced bytes under `admin`.

**Cause.** The log set the owner of the chunks that a commit names, and the commit of an already encoded copy names none.

**Fix.** It sets the owner of the chunks of the new extents. That is part of level 5.

**Test.** `QuotaChargeTest.CompactionChargesASealedCopyToTheTeamOfTheFile`.
