# An interrupted snapshot later filled the disks of all masters

**Found by** a model that tested the masters (`interrupted_snapshot_fills_disk.py`).

**How it showed.** After a kill during a snapshot, every later snapshot failed for lack of space. The logs then filled the disks and no
master could lead.

**Cause.** The partial file stayed, and the check for space counted it as used. A snapshot that a crash left outside the manifest had the
same effect. Each failed attempt also began a new log segment.

**Fix.** A master removes both kinds of file at its start, and again whenever a snapshot does not fit. Files that were found damaged still
stay until their content has been fetched. Repeated attempts share one segment.

**Test.** `StoredStateTest.FilesOfAnInterruptedSnapshotDoNotFillTheDisks` and `SnapshotWithoutSpaceStartsNoSegmentForEachAttempt` failed
before the fix.
