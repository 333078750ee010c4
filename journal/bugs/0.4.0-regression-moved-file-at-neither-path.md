# A failing `sync --delete` left a moved file at neither path

**Found by** a model that tested the fixes of `sync`, before their release.

**Symptom.** A file of 60% of the quota grew and moved while the destination's trash was nearly full. Every run failed, and the first one deleted the old path. Release 0.4.0 mirrored it.

**Cause.** After a quota error, `CopyFile()` moved the old path to the trash and tried again. That frees nothing under the limit that includes the trash.

**Fix.** The early deletion is gone. After a quota error, the old file is appended to and renamed, which needs quota only for the new bytes, and leaves the file in place if it fails.
Checking the quota before the deletion would race with other writers, and the run would still fail.

**Cost.** In this case only, the old path has the grown content until the rename. A file that has moved and shrunk needs the quota for both paths.

**Test.** `test_moved_and_grown_file_is_mirrored_beside_a_full_trash`.
