# A failed asynchronous write truncated another client's append

**Found.** A model that tested the mount queried `security.capability`, and later let an extending write fail on a mount with an old size.

**Cause.** The kernel truncates to its cached size after such a failure. The mount told that from `ftruncate` only by the preceding query,
which a program can send too.

**Fix.** A truncation to a size that the kernel may have cached changes content only if `/proc` shows the caller in `ftruncate`. Otherwise
it succeeds if the file has that size, and fails with `ESTALE` if not.

**Test.** `test_capability_query_does_not_admit_a_truncation_by_the_kernel`.

**Cost and limits.** Without ptrace permission, an `ftruncate` to exactly the size before a concurrent append can fail.

**Failed attempts.** Forgetting the query at the thread's next request was rejected: a write from an invalid address sends none.
