# Programs crashed below overlayfs

**Found.** A model that tested the clients and connectors used a mount as a lower directory.

**Cause.** `/proc/PID/maps` shows the overlay's device, so the mount took a page fault for `splice` and refused it.

**Fix.** A thread that is blocked in `execve`, or outside of any system call, counts as reading a mapping.

**Test.** `test_program_runs_through_an_overlay`.

**Cost and limits.** It needs ptrace permission. Copying a file up uses `splice`, and still gets `EINVAL`, so
`overlay_on_mount_crashes_programs.py` still fails its append.
