# User metadata outlived its content

**Found.** A model that tested the S3 gateway changed an object with `rackfs write`. rclone trusted its stored time and kept a stale copy
(`rclone_misses_write_of_other_interface.py`).

**Cause.** Only the digest was bound to the content.

**Fix.** Reads and copies omit `x-amz-meta-*` once the size differs from that in the digest, or bytes have been rewritten.

**Test.** `test_user_metadata_ends_with_its_content`.

**Cost and limits.** The attributes stay stored, and other interfaces still show them.
