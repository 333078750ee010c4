# `put` mixed two versions of a mapped source

**Found.** A model that tested the clients stored to dirty pages of a shared mapping during an upload, and between an interrupted upload and
its repetition. `put` exited 0 with parts of both versions.

**Cause.** The fingerprint is size, inode and times, and the kernel updates the times only at the first store to a clean page.

**Fix.** After taking the fingerprint, the upload waits for the file system's next timestamp and writes the dirty pages back, so that any
later store changes the times. Pages in memory file systems never become clean; there, and if the write-back fails, it reads the source a
second time and compares checksums. Always reading twice was rejected, because it doubles the reads of a source that is larger than memory.

**Test.** `test_store_to_a_dirty_mapped_page_fails_the_upload`, on a disk and on `tmpfs`.

**Cost and limits.** The upload of a newly written file waits for its write-back. The cost was not measured.
