# An overwrite inside a file failed with `ESTALE`

**Found.** A model that tested the mount overwrote a record that another mount had just appended.

**Cause.** The old size stayed among the kernel's possible sizes, so the write was taken for `RWF_APPEND`.

**Fix.** If a probe has already found a larger size, the mount reads the flags of the caller's system call.

**Test.** `test_overwrite_of_an_acknowledged_append_succeeds`.

**Cost and limits.** An asynchronous write, or one without ptrace permission, can still get the error.

**Failed attempts.** Narrowing the sizes after a probe without the inode's lock was rejected: an asynchronous write has a pending request
without holding that lock, so a real append could overwrite data.
