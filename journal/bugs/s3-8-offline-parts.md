# Completion called parts on dead servers invalid

**Found.** A model that tested the S3 gateway completed an upload during a long outage of the chunkservers, and got 400, after which SDKs
abort (`completion_reports_offline_parts_as_invalid.py`).

**Cause.** A replica on a dead server counted as lost.

**Fix.** The check returns `Unavailable` unless some range has no replica that could return.

**Test.** `test_parts_on_dead_servers_are_not_called_invalid`.

**Cost and limits.** If the servers never return, completion gives 503 until the part is uploaded again.
