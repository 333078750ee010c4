# After a failed flush, other writers on the drive were acknowledged for lost writes

**Found by** a model that tested the core in the last round (`failed_flush_spares_other_writers.py`).

**How it showed.** One sync failed and discarded the drive's cache. Every upload exited 0, and a replica of another upload had a
hole.

**Cause.** The kernel reports the error for one file, and only the writer of that file stopped.

**Fix.** The device counts failed syncs. A writer or copy that began before one fails at its next sync, and the seal of such a
replica reads it back.

**What remains.** A sync that overlaps the failing one can report its success first. Its bytes are then acknowledged with two
intact replicas, until the seal finds the damage and repair follows. Making every sync wait for all overlapping ones would close
that, but would put small appends behind bulk syncs; it was not built.

**Cost.** One failed sync ends every open chunk and running copy on its disk.

**Tests.** The three `FailedFlushTest` cases failed before the fix. The script passes with four failed flushes.
