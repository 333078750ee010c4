# A read-only copy of a disk was never a repair source

**Found by** a model that tested the storage layer (`read_only_copy_is_not_salvaged.py`).

**How it showed.** A read-only snapshot of a disk in service was refused as a clone for ever, and the chunk stayed lost.

**Cause.** A clone needs a new id, and the failure to write it was retried without end.

**Fix.** The disk takes the new id in memory and is unhealthy, and so only a source, until a probe has stored it.

**Cost.** Such a disk registers under another id after each restart.

**Tests.** `DiskLoaderTest.ReadOnlyCloneGetsAnIdThatIsStoredOnceItIsWritable` failed before the fix. The script passes.
