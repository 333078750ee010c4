# Repair kept choosing a destination with a truncated file

**Found by** a model that reviewed 0.2.0; a model that tested the storage layer reproduced it (`known_salvage_bugs.py
destination`).

**How it showed.** The rest of a chunk with a lost block never reached three racks if the hash chose disks that held a truncated
file of it.

**Cause.** A partial copy must not replace a file, so the attempt failed, and the failure was blamed on the sources.

**Fix.** The partial copy is read back and installed beside that file, which stays as a
[duplicate](operator-2-start-up-deletes-recovered-replica.md). Any destination works.

**Cost.** The truncated file takes space until the chunk is whole or deleted.

**Tests.** `PartialCopyTest.IsStoredBesideATruncatedFile` failed before the fix. The script passes.
