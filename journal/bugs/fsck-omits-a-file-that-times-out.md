# `fsck` omitted the losses of a file whose own check timed out

**Found by** a model that fixed [the omission of other files' losses](fsck-omits-losses-after-timeout.md).

**How it showed.** For a file with one lost range, and another whose servers the client could not reach, `fsck --deep --json` printed nothing and exited with 75.

**Cause.** `CheckFile` returns either its findings or an error.

**Fix.** `fsck` also gets the findings before an error, with those of the answered parts of the last batch. If they include a loss, it reports the file and exits with 1. The file does not count as checked.

**Test.** The last part of `test_fsck_reports_a_loss_although_other_files_time_out` failed before the fix.

**Cost.** None. The ranges after the batch that timed out stay unchecked, and `is_complete` is false.
