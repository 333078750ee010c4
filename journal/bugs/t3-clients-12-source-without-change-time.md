# A resumed `put` mixed two versions of a source without a change time

**Found by** a model that tested the clients (`put_mixes_source_without_change_time.py`). The source was on a mount at feature level 1, and was edited between the runs
by a program that restored its modification time.

**Cause.** A resumption trusted the fingerprint of its source, which relies on a change time that cannot be set.

**Fix.** A resumption from FUSE, FAT or exFAT compares the stored part with the source, as one from `tmpfs` does.

**Test.** `ChangeThatRestoresTheTimePreventsResumption`.

**Cost and limits.** Such a resumption downloads the stored part, and reads the rest of the source twice. An edit of that kind during one run was [fixed later](put-misses-edit-without-change-time.md), which replaced that test.
