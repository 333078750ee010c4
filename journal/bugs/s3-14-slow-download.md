# A steady slow download was closed as idle

**Found.** A model that tested the S3 gateway read at 12 KiB/s over a fast link (`steady_download_is_closed_as_idle.py`).

**Cause.** Only a write counted as progress, and a socket becomes writable only after much of its buffer has drained.

**Fix.** While it waits, the connection also counts the decrease of its unacknowledged bytes.

**Test.** `test_steady_download_is_not_closed_as_idle`.

**Cost and limits.** One `ioctl` for each blocked write, and a wakeup each second.
