# A mapping got `SIGBUS` after a failed write

**Found.** A model that tested the fixes of the mount mapped a file with `MAP_PRIVATE`, and appended through the same descriptor until `EDQUOT`. The next access to a page that it had already read killed the process.

**Cause.** A failed write also failed each page read of the writable descriptor. That was limited to uncached pages until a series of writes began to drop the cached ones, so that writes are buffered again.

**Fix.** A page read ignores the failure and returns the acknowledged content, as it does for a read-only descriptor. `read`, `write`, `ftruncate`, `fsync` and `close` still report it.

**Test.** `test_mapping_stays_readable_after_a_failed_write`. The tester's script no longer gets the signal.

**Cost.** A mapping can show the content without a failed write before any call has reported that failure.

**Rejected.** Failing only the pages in the range of the lost write would still kill a program that reads the last page after a failed append.
