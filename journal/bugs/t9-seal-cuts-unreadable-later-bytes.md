# A read error makes the seal after a restore cut the bytes of a later backup

**Found by** a model that read the code, and reproduced with a simulated disk.

**Cause.** After a restore, an open replica is sealed with the intact bytes that follow its restored length. A sector that was unreadable at that moment counted as their end,
so the seal truncated the file there, although the error could pass and the later records were intact. An unreadable header of the last record hid that record with the same effect.

**Fix.** If those bytes have damage, or the disk had an error during the scan of the headers, the seal only checks the restored prefix and leaves the file unchanged under its open name.
It accepts no write, and each reconciliation of the disk repeats the seal. A repair in place needs no change, because it keeps a longer file as a duplicate.

**Test.** `SealKeepsLaterBytesThatAreTemporarilyUnreadable`.

**Cost.** A torn last append looks like such damage. That replica keeps its open name, so its headers are scanned when it is opened, and `audit` needs `--allow-open`.
