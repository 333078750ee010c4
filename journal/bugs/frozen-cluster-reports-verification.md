# A frozen cluster reported `verified_since` for missing data

**Found.** A model that tested the operator's tools saw it once in `stat`. It repeats after a restore if the replica files are deleted.

**Cause.** A frozen cluster compares no inventory, so the replicas of the restored state count as good.

**Fix.** A frozen cluster reports no verification time.

**Test.** `test_frozen_cluster_reports_no_verification_of_missing_data`.

**Cost.** Intact files have none either until `accept-restore`.
