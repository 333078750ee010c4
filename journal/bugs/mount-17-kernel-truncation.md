# A failed asynchronous write truncated another client's append

**Found.** A model that tested the mount queried `security.capability`, and later let an extending write fail on a mount with an old size.
After the first fix, a model that reviewed it lost half of the appended records in the same way on a mount without ptrace permission (review6-2).

**Cause.** The kernel truncates to its cached size after such a failure, with the same request as for `ftruncate`. The mount told them apart
by the query that precedes `ftruncate`, which a program can send too.

**Fix.** The mount answers the query for the attribute's length with 1. Within `ftruncate`, the kernel then removes the attribute, after its
checks and under the inode's lock, and truncates next. `getxattr` reads the value instead, and gets `ENODATA`. Only a truncation that follows
a query and a removal by its thread is applied. The inspection of the caller and the time limit of 500 ms are gone.

**Test.** `test_truncation_by_the_kernel_changes_nothing`, `test_failed_write_keeps_appends_without_ptrace_permission` (6 of 313 records were lost
before) and `test_capability_query_does_not_admit_a_truncation_by_the_kernel`. The reviewer's script kept all 1,676 records through 133,155 failed writes.

**Cost.** A truncation or `chown` of an open file has up to two more requests from the kernel, which do not reach the masters. `getxattr` of
`security.capability` fails with `ENODATA` instead of `EOPNOTSUPP`.

**Failed attempts.** Forgetting the query at the thread's next request is not enough: a write from an invalid address sends none. For the same
reason the mount cannot expect the truncation only after a write that it has failed itself. The time flags do not help either, because FUSE
omits them for `ftruncate`. Refusing whatever `/proc` did not show in `ftruncate` failed 343 of 1,347 calls beside appends (review2-2), and
trusting a recent query instead left the loss. `test_truncation_beside_appends_needs_no_ptrace_permission` now permits no refusal.
