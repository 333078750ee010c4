# `ftruncate` failed for callers outside the mount's PID namespace

**Found.** A model that tested the clients ran the mount in a PID namespace of its own. Beside a writer, 15 to 23% of the calls failed with `EACCES`.

**Cause.** All such callers have the thread id 0, and a write discarded the record by which the mount recognized `ftruncate`.

**Fix.** The [new way to recognize it](mount-17-kernel-truncation.md) does not involve writes. A model that tested it still saw 10% fail beside another process's `getxattr`,
which erased the shared query (r2-clients-4); queries are now counted.

**Test.** `test_truncation_from_another_pid_namespace_succeeds`.
