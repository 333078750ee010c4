# `echo line >> file` succeeded without write access

**Found.** A model that tested the mount appended with a read grant. The shell exited 0, and nothing was stored.

**Cause.** `open` checked nothing, the write was buffered, and shells ignore the error of `close`.

**Fix.** An `open` for writing asks the masters for write access, and checks the retention lock.

**Test.** `test_open_for_writing_needs_write_access` and `test_open_for_writing_fails_under_a_retention_lock`.

**Cost and limits.** One query for each such `open`. The retention time is compared with the clock of the mount's machine.
