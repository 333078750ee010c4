# A change of class and a purge removed the standard parity of the latest backup

**Found by** a model that tested the second batch of fixes.

**How it showed.** After a backup, ten files of a standard stripe became cold and were purged. The masters and three servers were lost, and the restored backup could not decode an unchanged file.

**Cause.** The replacement of a standard stripe held only its parity and vacant members. The other members were then in two stripes, and a stripe whose members are all purged goes without a hold.

**Fix.** From level 5 on, a held standard stripe that is removed, divided, or replaced without a referenced member holds all its members. That includes a stripe from after the backup, which may contain a merged one.

**Test.** `StripeReleaseTest.BackupKeepsItsStandardStripeAcrossAClassChangeAndAPurge`.

**Rejected.** Holding only the omitted members: a purge of all the kept ones has the same effect.

**Cost.** A purge of such a member frees its space only at the next backup, or `trash.lifetime` after the last one.
