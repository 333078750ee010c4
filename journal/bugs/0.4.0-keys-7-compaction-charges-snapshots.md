# Compaction charged read-only snapshots for unchanged files (keys-7)

**Found by** a model that tested restricted keys and snapshots. After a purge of other files, a team's usage rose above its quota, although its snapshots equalled the live tree.

**Cause.** Compaction gives each file that shares an extent its own copy, and the scan recognized shared bytes only by chunk and offset.

**Fix.** The scan also skips a file of a snapshot whose version it has seen. Snapshots and compaction keep the version, and every write changes it. This holds at any feature level.

**Options.** Sparing such extents would keep sparse chunks for the lifetime of the snapshots. One copy for all sharers needs compaction by chunk instead of by file.

**Test.** `CompactionChangesNoCharge` in `snapshot_charge_scan_test.cc`.

**Cost.** About 10 bytes for each file of a team during its scan. The common bytes of two different versions are still charged once compaction has separated them.
