# A resumed `get` accepted a range that it had never written

**Found.** A model that tested the clients built a file whose blocks end with their own CRC32C, so that each has the checksum of zeros.

**Cause.** An equal CRC32C counted as proof that a range of the partial file had been written.

**Fix.** In each compared unit, the span from its first to its last block of zeros is downloaded again. `SEEK_HOLE` was rejected, because
not every file system reports holes.

**Test.** `test_resumed_download_fills_a_hole_that_has_the_right_checksum`.

**Cost and limits.** A resumed download fetches real zeros again, with the data between them in the same 32 MiB.
