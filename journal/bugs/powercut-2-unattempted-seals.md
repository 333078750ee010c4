# Seals that had not started marked intact replicas as damaged

**Found by** a model that tested power cuts (`slow_seals_mark_intact_replicas_damaged.py`).

**How it showed.** After a restart with 144 open chunks on spinning disks, `fsck` reported 63 files as lost for about 12 s.

**Cause.** A seal that the deadline kept from starting had the same outcome as one that failed, and reconciliation treats a
replica that it cannot check as damaged.

**Fix.** Such a seal has an outcome of its own. Reconciliation repeats it, and the confirmation of seals does not count it as an
attempt.

**Cost.** A disk is reconciled only after all its seals. An older master or chunkserver behaves as before.

**Tests.** `RepairFailureTest.SealsThatDoNotStartMarkNoReplicaAsDamaged` found 48 marked replicas before the fix. Its first
version, with uniformly slow disks, passed without the fix, because the request timed out as a whole. The script shows no marks.
