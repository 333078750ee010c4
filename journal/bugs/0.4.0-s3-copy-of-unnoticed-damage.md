# An S3 copy of unnoticed damage replaced a readable object

**Found by** a model that tested the known issues.

**How it showed.** With the same bit flipped in all replicas of the source, `CopyObject` succeeded, and the destination was unreadable.

**Cause.** A copy moves no data, and read only the ranges that the masters knew to be damaged.

**Fix.** A copy or copied part reads its source if its key names another object, until the client closes its connection. A first limit of 5 GiB, which is that of S3, left the bug to larger copies.

**Test.** `test_copy_of_unnoticed_damage_replaces_nothing`.

**Rejected.** Verifying all replicas, as `concat` does: one silent server would delay each copy.

**Cost.** Such a copy takes as long as a read. The time was not measured. One that outlasts the timeout of its client fails, and must be made in parts.

**Still open.** `Client::Concatenate()`, which promises to move no data, and which `sync` calls for each appended copy: `test_library_concatenation_of_unnoticed_damage_replaces_nothing`.
