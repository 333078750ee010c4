# Compaction made a wrong replica permanent

**Found by** a model that tested the storage layer (`known_salvage_bugs.py compaction`).

**How it showed.** After a `truncate`, compaction copied another cluster's replica to three racks under a valid CRC, and the
correct replicas were deleted. 6 and 4 of 12 files were wrong.

**Cause.** A split extent has no committed CRC, and nothing else was compared.

**Fix.** For such an extent, the source serves a fetch only if its stored checksums yield the committed CRC of the whole chunk.
That also makes it safe to move split extents out of a damaged chunk, which compaction now does.

**Cost.** None measured. A destination that still runs 0.2.0 does not ask for the comparison.

**Tests.** `ReplicaContentTest.CompactionDoesNotCopyASplitExtentFromOtherContent` failed before the fix. The script shows 0 of 12
wrong files.
