# A tree copy aborts if it cannot start its threads

**Found by** a model that tested the clients. Under `ulimit -u 64` or `ulimit -v 500000`, `put -r` ended with SIGABRT instead of an exit status.

**Cause.** Nothing caught the `std::system_error` of a thread's creation in `ParallelJobs`, which `get -r` and `fsck` also use, or in the interception of signals.

**Fix.** `ParallelJobs` joins the threads that it has started, and returns an error that names both limits. The same exception in a job or in a command's own thread also
gives exit status 1. Continuing with fewer threads was rejected: they have already used up the resource that their jobs need.

**Test.** `test_tree_copy_reports_the_thread_limit` failed before the fix. In one sweep of `ulimit -u` over 1 to 4 and 63 to 71, every `put -r` exited with 0 or 1.

**Limit.** A process that runs out of memory still ends with a signal. With an address space of 600 to 800 MiB, all 64 stacks fit, and a copy of 100 files then got SIGSEGV
inside jemalloc. With 1,000 MiB it succeeded.

**Failed attempt.** A `std::set_new_handler` handler called `_exit(1)`. Each variant ran once at 22 limits from 560 to 980 MiB:

| Runs that ended with a signal | Without the handler | With it |
|---|---|---|
| Default allocator settings | 14 (SIGSEGV) | 13 (SIGSEGV) |
| `MALLOC_CONF=narenas:1,tcache:false` | 1 (SIGABRT) | 0 |

The handler alone does not prevent the crash, and was withdrawn. Those settings would apply to the servers too, whose threads would share one arena without caches. That cost was not measured, and the two
settings were not tried separately. `test_tree_copy_without_memory_has_an_exit_status` is an expected failure.
