# At feature level 1, `RWF_APPEND` overwrote data

**Found.** It was a documented limit of level 1. Writing the test showed more: after a new `open`, the kernel's size was zero.

**Cause.** Level 1 has no `expects_no_data`, and no delegation, from which the mount took the size of a newly opened file.

**Fix.** `open` queries the size. A write at the kernel's size goes through an appender, which fails after any other change, unless `/proc`
shows an ordinary write. A read that reaches the kernel's size updates it first.

**Test.** `test_append_flag_does_not_overwrite_another_client`.

**Cost and limits.** At level 1, each write at the end costs an inspection. `FIONREAD`, zero-copy and asynchronous reads that start at an
outdated end, `getcwd` and `..` still miss other clients' changes there: the kernel sends no request that could be refused.

**Failed attempts.** Refusing to mount at level 1 would end all of these, and was rejected because mounts must work during a rolling
upgrade.
