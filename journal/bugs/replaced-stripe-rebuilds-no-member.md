# A replaced stripe that the latest backup needed rebuilt no member

**Found by** the model that kept moves from [crowding such stripes](moves-crowd-the-replaced-stripe-of-a-backup.md), from the code.

**How it showed.** After a backup, a purge replaced a cold stripe. Each replaced disk then took one of its parity or purged members for good, while `wait-healthy` succeeded.
After seven, the backup could no longer decode an unchanged file. A member of a standard stripe whose loss was noticed only after the replacement was not rebuilt either.

**Cause.** The rebuilder knew only the committed stripes.

**Fix.** The leader also lists the absent chunks that are only in retired stripes, and decodes them from those. They are never urgent, and count as under-replicated while a stripe can rebuild them.
A member that level 4 has deleted meanwhile counts as absent. No command changes, so level 4 has the fix too.

**Rejected.** Counting them with the outages of the committed stripes: a chunk can be in several retired stripes, and those margins describe what the files survive.

**Tests.** `StripeReleaseTest.ReplacedColdStripeOfTheBackupOutlastsSuccessiveDiskLosses`, `ReplacedStandardStripeOfTheBackupRebuildsItsMembers` and `ReplacedStripeWithDeletedMembersRebuildsTheOthers` failed before the fix.

**Cost.** Repair traffic for chunks that the next backup frees, also for a retired stripe that is younger than the backup.
