# A disk that was replaced and then put back was not used

**Found by** a model that tested the operator's procedures (`remounted_original_disk_is_not_used.py`).

**How it showed.** The server kept writing to the detached replacement.

**Cause.** It still held the directory lock of the original, and took that for the disk in service.

**Fix.** A replaced disk releases its lock. Its pending operations already fail.

**Cost.** None.

**Tests.** `test_replaced_disk_is_used_again_after_its_return` fails with 0.2.0. The script passes.
