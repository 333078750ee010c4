# SIGTERM just after an unmount left the session open

**Found by** a model that fixed compaction, whose script stalled in most runs while it waited for a chunk to be sealed.

**How it showed.** After `umount` and an immediate SIGTERM, the mount ended with status 143 in about half of the runs. Its chunks stayed open, and
its locks would have stayed held, until `session.timeout`. Release 0.2.0 also ended with 143, but had already closed its session.

**Cause.** The signal handlers were removed before the client closed its session, and the watchdog's exit had lengthened that interval.

**Fix.** The mount ignores SIGTERM once it has stopped serving.

**Test.** `tests/cluster/mount/test_mount_exit.py`.
