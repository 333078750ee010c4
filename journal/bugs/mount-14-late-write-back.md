# Write-back of many files was late

**Found.** A model that tested the mount killed a mount with 8,000 open logs, most of which lacked a line from 5 s before.

**Cause.** One thread committed one file after another.

**Fix.** Up to 128 workers commit the files that have pending writes.

**Test.** `test_write_back_does_not_wait_for_another_file`. In `write_back_of_many_files_is_late.py`, no file lacked its line.
