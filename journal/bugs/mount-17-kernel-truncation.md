# A failed asynchronous write truncated another client's append

**Found.** A model that tested the mount queried `security.capability`, and later let an extending write fail on a mount with an old size.

**Cause.** The kernel truncates to its cached size after such a failure. The mount told that from `ftruncate` only by the preceding query,
which a program can send too.

**Fix.** A truncation to a size that the kernel may have cached changes content only if `/proc` shows the caller in `ftruncate`, or, if that
is unknown, the query is under 500 ms old and no write has followed it. Otherwise it succeeds if the file has that size, and fails with
`ESTALE` if not.

**Test.** `test_capability_query_does_not_admit_a_truncation_by_the_kernel`.

**Cost and limits.** Without ptrace permission, the loss remains possible if the query, a write from an invalid address and the other append
fall within 500 ms.

**Failed attempts.** Forgetting the query at the thread's next request is not enough: a write from an invalid address sends none. The first
version refused whatever it could not inspect. A model that reviewed it saw 343 of 1,347 calls of `ftruncate` fail beside appends
(review2-2); `test_truncation_beside_appends_needs_no_ptrace_permission` shows that.
