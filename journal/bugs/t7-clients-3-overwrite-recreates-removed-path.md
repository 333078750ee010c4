# `put --overwrite` recreated a path that was created and removed meanwhile

**Found by** a model that tested the clients. A slow `put --overwrite` of an absent path succeeded after another command had put the file and a third had removed it.

**Cause.** The upload required only that the path is absent at the end.

**Fix.** It also requires that the path [has stayed absent](s3-16-absent-key.md). The gateway's form of that condition fails once the history of 65,536 removals has passed the lookup, which would fail
every long upload in a busy cluster. The upload therefore asks the masters to count only the removals that they still know.

**Test.** `UploadPublicationTest.DelayedUploadDoesNotRecreateARemovedPath` and `OlderVersionTest.PublicationCanIgnoreEvictedRemovals`.

**Cost.** Such an upload also fails if a parent directory is removed or renamed meanwhile, even if it is made again, and if the checksum of its path or a parent equals that of a path that its team has removed.

**What remains.** The removal is missed after 65,536 later ones, across a raise to level 3, and below level 3 by a leader that has loaded a snapshot since or runs an earlier release. The upload then takes effect at its end, like a new one
(`overwrite_under_masters_of_0_2_0_recreates_no_removed_path`).
