# Parallel executions of one file deadlocked the mount

**Found.** A model that tested the mount ran one executable from the mount in 16 or more processes, and none of them finished.

**Cause.** The handler of `RELEASE` dropped the file's pages before its reply. That waited for read-ahead, whose requests needed one of the
kernel's 12 background slots, all of which the releases held.

**Fix.** A release only starts dropping the pages, and only if the node is still open. A write drops the pages of the file's other names on
a task, and waits for that at most a second, because it can hold a slot too.

**Test.** `test_parallel_executions_of_one_file`, and `run_parallel_shells` with a rack loss. `parallel_mappings_deadlock_mount.py` ran
3,156 executions without a stall.

**Failed attempts.** Raising `max_background` was considered and not built: it moves the limit, and lets one program fill all request
threads.
