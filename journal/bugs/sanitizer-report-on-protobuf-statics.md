# ThreadSanitizer reported a race on a mutex of starting masters

**How it showed.** One of 24 runs of `test_histories_under_faults_are_linearizable_and_survive_a_restart` had two reports in `pthread_mutex_lock` on each master. The stacks were lost.

**Wrong guesses.** That test's snapshots are just below the size at which the loader uses threads, but loading 6,000 files gave no report. Neither did more frequent snapshots.

**Cause.** Restarting all five masters 40 times under a metadata load gave reports in 8 processes. The dashboard's client and the replay of the log both make the first use of a Protobuf
descriptor. The guards of Protobuf's static variables order that correctly, but their fast path is in the library, which is not instrumented. The reports were false.

**Fix.** Under ThreadSanitizer, `main()` uses a descriptor before any thread exists. A suppression could have hidden real races. The same 40 restarts then gave no report.

**Test.** None was added: the report needs about 25 starts of a master, and the test above has that many.
