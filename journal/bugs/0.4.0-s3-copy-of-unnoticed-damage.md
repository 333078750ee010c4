# An S3 copy of unnoticed damage replaced a readable object

**Found by** a model that tested the known issues.

**How it showed.** With the same bit flipped in all replicas of the source, `CopyObject` succeeded, and the destination was unreadable.

**Cause.** A copy moves no data, and read only the ranges that the masters knew to be damaged.

**Fix.** A copy or copied part of up to 5 GiB reads its source if its key names another object. That is the limit of S3, within which clients expect the data to be read.

**Test.** `test_copy_of_unnoticed_damage_replaces_nothing`.

**Rejected.** Verifying all replicas, as `concat` does: one silent server would delay each copy.

**Cost.** Such a copy takes as long as a read. The time was not measured.

**Still open.** Larger copies and `Client::Concatenate()`.
