# Without ptrace permission, an overwrite of a new record can fail

**Found.** A model that tested the clients saw `ESTALE` for 4% of the overwrites of what another mount had just appended, while other threads wrote to the file.

**Cause.** A write with `RWF_APPEND` arrives as one at the kernel's size. While writes keep the inode locked, no probe can prove that an earlier size is no longer in use.
The [first fix](mount-10-overwrite-gives-estale.md) reads the caller's flags; without them the mount must assume an append.

**Partly fixed.** The mount discarded the earlier sizes only at the end of a probe, and only if the size had not changed while that waited for the lock. It now does so as soon as a probe holds the lock,
up to the size that the last probe has read. On a heavily loaded machine, in two runs of 800 overwrites each, 20 and 20 failed. Before, 225 and 295 did, and 240 and 293 with release 0.2.0.

**Test.** `test_overwrite_behind_a_probe_needs_no_ptrace_permission`.

**What remains.** An overwrite can still get the lock before the probe, so `test_overwrite_of_an_append_needs_no_ptrace_permission` is an expected failure. The recall cannot wait for that probe, because the
holder of the lock can wait for another mount in the same state. Another write in progress proves nothing: an asynchronous one does not hold the lock, and its request can equal that of `write`.
