# `fsck PATH` omitted the uploads to an absent path

**Found by** a model that tested the operator's tools.

**How it showed.** After `rm /film` and an interrupted `put` to `/film` whose replicas were gone, `fsck --deep /film` exited with 0, and `fsck --deep /` with 1.

**Cause.** The traversal listed the uploads only if the path existed. The trash entry sufficed for a successful report.

**Fix.** The uploads are always listed, and a path that has only an upload is no longer reported as missing.

**Test.** `test_upload_to_an_absent_path_is_checked` failed before the fix.

**Cost.** One more listing for an absent path.
