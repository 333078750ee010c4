# `concat --overwrite` replaced a readable file with an unreadable one (N22)

**Found by** a model that tested the known issues. It zeroed all three replicas of the source behind the running servers.

**Cause.** A concatenation moves no data, and read only the ranges that the masters knew to be damaged.

**Fix.** If its destination exists, `concat --overwrite` first has the chunkservers verify the other sources, as `fsck --deep` does.

**Options.** `Client::Concatenate` and S3 copies are unchanged, so they keep the bug: a copy of up to 5 GB would have to be read within the timeout of the S3 client, and the parts of a larger one are copied before the key is replaced. The replaced object is in the trash. S3 copies were [fixed later](0.4.0-s3-copy-of-unnoticed-damage.md).

**Test.** `test_concatenation_of_unnoticed_damage_replaces_nothing` in `test_corruption.py`.

**Cost.** That command reads every replica of those sources.
