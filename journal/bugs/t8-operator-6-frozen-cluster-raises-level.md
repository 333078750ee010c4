# A frozen cluster accepted `raise-feature-level`

**Found by** a model that tested the operator's tools (`frozen_cluster_raises_feature_level.py`).

**How it showed.** The irreversible command succeeded before `accept-restore`.

**Cause.** Its handler lacked the check of the other administrative changes.

**Fix.** It has that check.

**Cost.** None.

**Test.** `RestoreTest.FeatureLevelIsRaisedOnlyAfterTheAcceptance` failed before the fix.
