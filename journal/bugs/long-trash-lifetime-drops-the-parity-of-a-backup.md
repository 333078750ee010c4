# With a long `trash.lifetime`, a purge took the parity of the latest backup

**Found by** a model that tested the core.

**How it showed.** With a lifetime of 90 days, two files were purged after a backup. The masters and three servers were lost, and so was an unchanged file. Release 0.4.0 has the bug.

**Cause.** A replaced stripe was not held if its hold could keep a purged member beyond 90 days. From a lifetime of 89 days that was true of every stripe, and from nine days of each one that was replaced for its age.

**Fix.** That rule assumes a hold of at most three days, which the next backup usually ends sooner.

**Test.** `StripeReleaseTest.BackupKeepsItsStandardStripeWithALongTrashLifetime`.

**Cost.** With a longer lifetime and no further backup, a purged member can stay for over 90 days.
