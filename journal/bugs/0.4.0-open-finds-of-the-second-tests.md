# Finds that are open after the second tests of the fixes

**Found by** a model that tested the second batch of fixes. No fix has been tried yet. Each script is an expected failure in `tests/known_bugs/scripts/`.

| Script | Cause | Suggested fix |
|---|---|---|
| `purge_after_a_class_change_removes_parity_of_the_backup.py`; 0.4.0 has it too | The replacement of a standard stripe holds only its parity and vacant members, and `VacateStripeMember` drops the later cold stripe without a hold | Hold the members that a standard replacement omits |
| `compacted_cold_chunks_belong_to_the_administrator.py`; 0.4.0 has it too | An encoded compaction names no `chunks`, and only those get the file's team as their owner | Take the chunks from the extents. This changes the log, so it belongs to level 5 |
| `third_recovery_ignores_a_version_that_was_restored.py`; 0.4.0 exits with 1 | An undeletion renews the change time of the file | Keep the earlier time for the selection |
| `recovery_prefers_a_snapshot_that_the_owner_overwrote.py`; 0.4.0 exits with 1 | The files of a key's snapshot have the change times of their sources, and so count as originals | Order by the sequence at which a file was linked |
