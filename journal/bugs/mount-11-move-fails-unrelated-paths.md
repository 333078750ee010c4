# A late directory move failed unrelated paths

**Found.** A model that tested the mount moved a directory during a failover, and reads in other trees failed for a second.

**Cause.** After a lapse, the mount refused every request in the former ancestors, the root included, in case it had come through an
outdated `..`.

**Fix.** It refuses only callers whose current directory or descriptors are in the moved tree, and those that it cannot inspect.

**Test.** `test_late_move_does_not_fail_unrelated_paths`. `directory_move_fails_unrelated_paths.py` had no error in 1,029 reads.

**Cost and limits.** A path through another process's `/proc/PID/cwd` is not recognized.
