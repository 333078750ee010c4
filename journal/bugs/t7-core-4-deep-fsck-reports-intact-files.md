# `fsck --deep` reported intact files as lost

**Found by** a model that tested the core. On an idle cluster with disks of 90 MB/s, 11 of 16 files had "lost data". A pause or a partition of the command had the same effect.

**Cause.** Its own requests overloaded the disks. A verification gave up after a timeout that no progress extended, and every refusal or timeout counted like damage.

**Fix.** The answer to any verification of the client extends the wait of the refused ones. If a replica without a known fault gives no answer, its batch is repeated with a new lookup.
A refusal, or a missing answer that would make a range lost, is never reported as a problem: it fails the check with a retryable error after the timeout. Another missing answer is reported the second time.

**Rejected without being built.** A limit of requests for each disk would make them wait in turn for a silent server.

**Test.** `FileInspectionTest`: `VerificationsThatOverloadTheDisksFindNoProblem` and `VerificationBlamesNoReplicaForAPartitionOfTheClient`.

**Cost.** While only the client cannot reach a server, the batches with its replicas are verified twice.
