# The cold class ignored a logged `trash.lifetime`

**Found by** a model that tested the operator's tools.

**How it showed.** After `settings set trash.lifetime=1h`, 24 of 24 chunks were reduced to one copy before the latest backup had their stripe. One lost server and a restore then lost files.

**Cause.** The master passed the settings of its configuration file to the encoders and the reducer. The check whether it can hold a second state read `metadata.budget` from there too.

**Fix.** Both read the live settings.

**Rejected.** Nothing else was considered. No other component keeps the settings of the file.

**Test.** `StripeReleaseTest.LoggedTrashLifetimeDelaysTheReduction` failed before the fix. The budget has no test.

**Cost.** None.
