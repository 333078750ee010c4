# Without ptrace permission, an overwrite of a new record can fail

**Found.** A model that tested the clients saw `ESTALE` for 4% of the overwrites of what another mount had just appended, while other threads wrote to the file.

**Cause.** A write with `RWF_APPEND` arrives as one at the kernel's size. While writes keep the inode locked, no probe can prove that an earlier size is no longer in use.
The [first fix](mount-10-overwrite-gives-estale.md) reads the caller's flags; without them the mount must assume an append.

**Not fixed.** Another request in progress would prove that a later write has taken the new size, if that request holds the inode's lock. An asynchronous write does not,
and its request can equal that of `write`. A wrong guess would overwrite another client's data, so the error stays. No code was tried.

**Test.** `test_overwrite_of_an_append_needs_no_ptrace_permission` is an expected failure.
