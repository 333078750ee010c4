# An append fails with ESTALE directly after a stopped mount resumes

**Found by** a model that tested the mount. After a stop of 0.45 s, a write to an `O_RDWR | O_APPEND` descriptor directly after `SIGCONT`
gave `ESTALE` in 39 of 40 runs, and in none with release 0.2.0.

**Cause.** While a mount is stopped, the kernel's size of a file that is open for reading is extended, which prevents a false end of file.
The mount refuses an append that began with that size, and restores the size only after it has resumed.

**Open.** No fix was attempted. The test is `append_succeeds_directly_after_a_mount_resumes`.
