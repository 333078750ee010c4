# A second round of purges removed the standard parity of the latest backup

**Found by** a model that tested the rule for leaving a stripe.

**How it showed.** After a backup, two rounds of purges replaced a stripe twice. The masters and three servers were lost, and the restored backup could not decode an unchanged file.

**Cause.** The leader held nothing for a stripe that was committed after the backup, although its vacant members came from one that the backup contains.

**Fix.** Once a backup has been started, the replacement of any stripe with a vacancy holds its vacant members and parity, within the same eighth of the writable space.

**Rejected.** Holding all members at the first replacement, as for a cold stripe: that needs level 5, and 64 holds for each replacement.

**Test.** `StripeReleaseTest.BackupKeepsItsStandardStripeAcrossTwoReplacements` failed before the fix.

**Cost.** Purged members that are younger than the backup are held too, because the log does not know their age.
