# Each commit of an older client cost more as its chunk filled

**Found by** a model that tested the core (`old_client_appends_load_chunkservers.py`). No release had this bug.

**How it showed.** A chunkserver's CPU time for a small append of 0.2.0 rose from 0.4 to 2.5 ms within 16,000 appends.

**Cause.** The fix of [guards-4](guards-4-wrong-commit.md) asked the replicas for the CRC32C of the whole chunk, which combines one for each record.

**Fix.** The leader asks only for the added bytes, whose CRC32C it derives from the committed and the new one. The script measured 0.13 and 0.23 ms.

**Test.** None for the cost, because the simulation does not count CPU time. I tried to show the checked range instead, by destroying the committed records, but the
restart that makes a chunkserver notice that also seals the chunk. The tests of guards-4 cover the check itself.
