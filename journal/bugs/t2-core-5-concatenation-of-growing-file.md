# A concatenation failed while its source grew

**Found.** A model that tested the core concatenated a range beyond the end of a file to which another client appended. 30 to 45% of the
calls failed with `kFileChanged`, although they had no condition (`concatenation_of_growing_file_fails.py`).

**Cause.** The fix of clients-21 cut the range in the client at a version that it named, and passed the refusal of that version on.

**Fix.** At feature level 3 the masters cut the range. Below it, the client repeats its cut until the timeout.

**Test.** `ConcatenationRequestTest.RangeBeyondTheEndOfAGrowingFileIsCut`.

**Cost and limits.** Below level 3, a source that changes between every lookup and its mutation gives a retryable timeout.
