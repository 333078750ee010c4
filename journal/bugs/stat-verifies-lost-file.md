# `stat` reported a file without a live replica as just verified

**Found by** a model that tested an earlier build, and left it as a lead.

**Cause.** The verification time is the minimum of the current time and the scrub times of the available replicas. Without such a replica, it was the current time.

**Fix.** A file has no verification time while one of its examined extents has no good replica on an available disk.

**Test.** `FileWhoseReplicasAreAllDeadIsNotReportedAsVerified`.
