# A killed `get` of a read-only file could not be repeated

**Found.** A model that tested the clients killed a `get` in its final sync. Every repetition failed with "Permission denied".

**Cause.** The partial file had its final mode already.

**Fix.** A partial file of the same user that cannot be opened is replaced. A resumable download also syncs its data before it cuts off its
trailer, so that a kill during the long sync loses no progress.

**Test.** `test_read_only_partial_file_is_replaced`.
