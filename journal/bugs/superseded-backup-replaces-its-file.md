# A superseded backup replaced its file, and succeeded under older masters

**Found by** a model that tested [the fix of overlapping backups](t5-operator-1-overlapping-backups.md).

**How it showed.** A backup stalled while a second one finished. Under a leader of 0.1.0 or 0.2.0 both exited with 0, although the chunks of the first
had been released. Under a newer leader the first failed, but had already replaced the file at its path.

**Cause.** The only check was the leader's answer to the end of the backup, which follows the rename and which older leaders always acknowledge.

**Fix.** The command asks the leader before the rename and after the end. An older leader does not know that request, so the command reads the same index from
the beginning of a new snapshot. If the later backup finishes between the two checks, the file is already replaced, and the command copies the earlier one back from an open descriptor.

**Rejected.** Reporting the end before the rename releases the chunks of the old file while a crash can still leave it in place. The backup age in `status` is too coarse to order two backups.

**Failed attempt.** The first fix took the backup again instead of undoing the replacement. A model that tested it showed that a repetition can be superseded too (`superseded_backup_replaces_file.py`).

**Test.** `test_superseded_backup_does_not_remain_at_its_path` failed before the fix with the masters of all three releases.

**Cost and limits.** Masters before 0.3.0 write up to three snapshots for a backup. The command line of an earlier release still replaces its file first.
