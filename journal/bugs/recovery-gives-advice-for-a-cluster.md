# Recovery on a full master disk gave the advice for a full cluster

**Found by** a model that tested the fixes of the log's loader.

**How it showed.** `master-state recover` advised `trash purge` or more chunkservers on ext4, and checking that the cluster runs on XFS.

**Cause.** The command line chooses its advice from the error's code and reason, which are the same for a local disk and for a cluster.

**Fix.** `restore`, `recover` and `inspect` report those errors with exit status 1 and the data directory.

**Test.** `test_recovery_on_a_full_disk_names_the_data_directory` failed before the fix. It covers ext4.

**Limit.** The loader still prints nothing during its minute of retries.
