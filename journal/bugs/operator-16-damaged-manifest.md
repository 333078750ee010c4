# `recover --allow-damage` used nothing of a survivor with a damaged manifest

**Found by** a model that tested the operator's procedures (`recover_refuses_damaged_manifest.py`).

**How it showed.** It said that the directory held no state, although the snapshot and all segments were intact.

**Cause.** Only the manifest named and ordered the files.

**Fix.** For a damaged state, `inspect` and `recover` also order the files by their content, replay those that connect, and take the more
recent of the two results. That also finds files which a start without a quorum has dropped from the manifest.

**Test.** `StoredStateTest.SurvivorWithDamagedManifestIsSalvagedFromItsFiles` failed before the fix.
