# `put` stored half of one long `write`

**Found.** The model that fixed clients-5 saw it by reading. A `write` that is held at a page fault in its middle then showed it: `put`
exited 0 with the new first half and the old second half.

**Cause.** `write` updates the file's times when it begins, so the fingerprint stays the same while it copies. Reads on ext4 and `tmpfs` do
not wait for it.

**Fix.** After taking the fingerprint, the upload calls `lseek(SEEK_DATA)`, which waits for the inode lock that a buffered write holds. A
read lease was rejected, because it needs ownership of the file and sends `SIGIO` to the host process.

**Test.** `test_upload_waits_for_a_write_that_began_earlier`, on ext4 and `tmpfs`.

**Cost and limits.** Two system calls for each upload, and up to one clock tick for a `tmpfs` source that has just changed. A direct write
that was submitted earlier, and a write by another host, hold no such lock.
