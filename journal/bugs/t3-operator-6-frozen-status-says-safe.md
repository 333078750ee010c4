# `status` of a frozen cluster called deleted data safe

**Found by** a model that tested the operator's tools (`frozen_status_calls_deleted_data_safe.py`).

**How it showed.** After a restore, the first line was "Data is safe" for chunks that the lost history had deleted, or "DATA IS UNAVAILABLE" for
intact ones, depending on the log index.

**Cause.** The counts come from the restored chunk table, which frozen masters do not compare with the disks.

**Fix.** While the cluster is frozen, the line says that nothing is checked and names `fsck`, and `is_all_data_readable` is false.

**Test.** `StatusReportTest.FrozenClusterAssuresNothing` failed before the fix. The script passes in both modes.
