# Start-up deleted a recovered replica file

**Found by** a model that tested the storage layer (`startup_deletes_recovered_replica.py`).

**How it showed.** A replica file that was copied to a disk with a partial copy of its chunk disappeared at the restart.

**Cause.** The same as in [operator-2](operator-2-start-up-deletes-recovered-replica.md).

**Fix.** See there.

**Cost.** See there.

**Tests.** `DuplicateTest`. The script passes.
