# Programs crashed below overlayfs

**Found.** A model that tested the clients and connectors used a mount as a lower directory.

**Cause.** `/proc/PID/maps` shows the overlay's device, so the mount took a page fault for `splice` and refused it.

**Fix.** A thread that is blocked in `execve`, or outside of any system call, counts as reading a mapping. Copying a file up uses `splice` within `open`,
`chmod`, `rename` and the like, and at first still got `EINVAL`. Those calls may use the page cache too, because their own open has just dropped it.

**Test.** `test_program_runs_through_an_overlay` and `test_overlay_copies_files_up`.

**Cost and limits.** It needs ptrace permission.
