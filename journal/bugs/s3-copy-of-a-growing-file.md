# An S3 copy of a growing file over an existing key always failed

**Found by** a model that tested the code that deletes. The gateway read a source of 2 GiB again and again, and answered `503 SlowDown` after 25 s. 0.4.0 copied it at once.

**Cause.** Since [the check for unnoticed damage](0.4.0-s3-copy-of-unnoticed-damage.md), the whole source was read between the lookup of its version and the concatenation that requires that version.

**Fix.** A further attempt of the request reads only what has been appended since.

**Test.** `test_copy_of_a_growing_file_replaces_an_object`.

**Limit.** A source that is rewritten during each read still fails in that way, and so does one whose requested checksum must be computed, as in 0.4.0.
