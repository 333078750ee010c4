# `get` lost modification times on exfat-fuse (reports-2)

**Found by** a model that tried the bug reports of other projects. The files kept the time of the download, so `--update` took them for newer ones.

**Cause.** libfuse 2 ignores `utimensat` with `UTIME_OMIT` for the access time, and reports success.

**Fix.** Files and directories get the present time as their access time.

**Test.** `tests/cluster/transfer/test_concurrent_writes.py`: `test_download_sets_both_times`.

**Cost.** None.
