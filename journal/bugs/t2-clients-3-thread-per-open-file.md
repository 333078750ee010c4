# A failover started a thread for each open file

**Found.** A model that tested the clients killed the leader of a mount with 2,500 open files, and counted 2,245 threads. At a thread limit the mount aborted, and its core dump
waited for a probe for good.

**Cause.** The [extension of sizes](K9-false-end-of-lapsed-mount.md) started a probe for each file, each on its own thread, and nothing caught a refused thread.

**Fix.** Beyond 192 threads, tasks are queued. A probe can wait for a later one, so a fixed limit could deadlock; a thread is added whenever the queue has not advanced for 5 ms.
A refused thread is tried again, in the request loop too. An extension now begins with a notification, so it does not wait in that queue.

**Test.** `test_lapse_starts_no_thread_for_each_open_file` (908 threads before) and `TasksCanWaitForLaterOnes`. The tester's script counts 202 threads.

The hang has [its own fix](t2-clients-13-core-dump-hangs.md).
