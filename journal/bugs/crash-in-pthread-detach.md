# A server could crash as it stopped

**Found by** `test_level_is_raised_only_after_the_last_server_is_upgraded[0.2.0]`, once, on a loaded machine. A chunkserver of 0.2.0 logged "stopped" and then got `SIGSEGV`.

**Cause.** The kernel's log had the address of the instruction: the one in glibc's `pthread_detach` that reads the thread's flags after marking it as detached. If the
thread exits in between, it can unmap that memory (glibc bug 19951). `~ThreadPool` woke its threads to exit, and then detached them. The current code was the same.

**Fix.** The pool detaches its threads first. The short threads of transfers and of the mount's caller inspection had the same race, and now wait for their detachment
(`StartDetachedThread`). The other two detached threads cannot exit that early.

**No regression test.** The caller must be preempted between two instructions. The released binaries keep the bug, so the upgrade tests can meet it again.
