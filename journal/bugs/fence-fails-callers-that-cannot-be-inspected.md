# A late directory move fails unrelated callers outside the mount's PID namespace (open)

**Found by** a model that tested the mount. Two mounts in their own PID namespaces moved different directories between the same parents, and 12 of 266 reads of an untouched file got `ESTALE`.

**Cause.** Each rename holds the kernel's locks while it waits for the other mount, so delegations expire. For a second, the former ancestors then refuse every caller that may have come through an old `..`,
and the mount cannot exclude that for a caller that `/proc` does not show.

**No fix was tried.** Serving such callers would let `unlink("../file")` [act in the wrong directory](mount-inspects-wrong-process.md).

**Test.** `late_directory_move_fails_no_unrelated_caller`, an expected failure.
