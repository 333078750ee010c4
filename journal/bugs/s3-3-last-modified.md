# Last-Modified moved backward

**Found.** A model that tested the S3 gateway replaced an object by an older file, and by a put that had started earlier. Date conditions
missed both (`last_modified_moves_backward.py`).

**Cause.** The gateway reported the modification time, which writers choose.

**Fix.** It reports, and evaluates conditions with, the change time that the masters assign.

**Test.** `test_replacement_by_an_older_file_advances_last_modified`.

**Cost and limits.** S3 tools no longer see the modification time that `put` preserved, and a rename or an attribute change advances the
date. Level 1 has no change time. The rename of a parent directory was [fixed later](s3-3-parent-rename.md).
