# Write-back of many files was late

**Found.** A model that tested the mount killed a mount with 8,000 open logs, most of which lacked a line from 5 s before.

**Cause.** One thread committed one file after another.

**Fix.** Up to 128 workers commit the files that have pending writes.

**Test.** `test_write_back_does_not_wait_for_another_file`. In `write_back_of_many_files_is_late.py`, no file lacked its line.

**What remains.** That script later failed once on a loaded machine. Each file costs a commit, and `write` accepts data faster than the cluster commits: 8,000 writes took 0.5 s, and their last commit
followed 1.5 s later at a load average near 50 on 32 cores. With all processes on one shared core it followed after 4.0 s, and in a second run 810 files lacked their line after 5 s.
`thousands_of_files_are_written_back_within_a_second` is an expected failure.

**Failed attempt.** While 512 files had buffered writes, a write to a further one waited for its commit. All lines were then stored 0.5 s after the last write, but the writes took 8.1 s instead of 0.5 s, so the last line was
stored far later than without the change. It was withdrawn.
