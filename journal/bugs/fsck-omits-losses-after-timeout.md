# `fsck --json` omitted the losses that it had found

**Found by** a model that tested the system, as a lead.

**How it showed.** With one lost file, and another whose servers the client could not reach, `fsck --deep --json` printed nothing and exited with 75.

**Cause.** A retryable error of a check, or any error of the traversal, returned before the collected report was printed.

**Fix.** If a loss has been found, the report is printed with `is_complete` set to false, and the exit status is 1. Without a loss it remains 75.

`audit` had the same mistake: an unreadable directory hid the damage that it had found in the following ones. It now prints those before it fails. Its JSON array stays unterminated, as after any error.

**Tests.** `test_fsck_reports_a_loss_although_other_files_time_out` and `test_audit_names_damage_after_an_unreadable_disk` failed before the fix.

**Wrong guess.** Killing or pausing the chunkservers does not reproduce it, even with a long `liveness.suspect_timeout`: the masters soon call their replicas suspect. The test fails the client's `connect` calls instead.

**Cost and limits.** No cost. A file whose own check timed out needed [another fix](fsck-omits-a-file-that-times-out.md).
