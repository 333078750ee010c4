# `status` did not name a leader that cannot store a snapshot

**Found** by a model that filled the disk of a master; it was a known issue (N28).

**Cause.** Only the log of the master had the failure.

**Fix.** The leader lists itself as a fault while its latest snapshot has failed. Followers do not report theirs. The warning about `lost_for_backup` now says that a dead server may bring the chunks back. A server in a crash loop is still live between its crashes, which is true at that instant, until it is drained as unreliable.

**Test.** `test_snapshot_failure_report.py`.
