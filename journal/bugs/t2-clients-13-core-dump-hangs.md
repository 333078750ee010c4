# A mount hung in its core dump

**Found.** A model that tested the clients sent `SIGQUIT` to a mount with 1,000 open files during an outage. The process then survived `SIGKILL`.

**Cause.** A core dump waits for all threads before any descriptor is closed, and a probe waited for a request that the mount had read.

**Fix.** The signals that dump core first close the FUSE device and the watchdog's pipe, on the main thread, and are then raised again.

**Test.** `test_signal_that_dumps_core_ends_a_mount_with_a_waiting_probe`.

**Limits.** The core names the main thread; the faulting one is in the handler. A stack overflow runs no handler.
