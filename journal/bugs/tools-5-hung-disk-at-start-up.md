# A server that started with a hung disk never used its replacement

**Found by** a model that tested the operator's tools in the last round (`replacement_of_hung_disk_is_not_used.py`).

**How it showed.** The formatted replacement was not in service after 30 s.

**Cause.** The watcher of the path waited without a deadline for the load of the start-up.

**Fix.** It keeps trying to lock the path while a load is pending. That succeeds only if the path names another directory, and the
pending load is then abandoned.

**Cost.** None.

**Tests.** `test_disk_that_hangs_at_start_up_can_be_replaced` fails with 0.2.0. The script passes.
