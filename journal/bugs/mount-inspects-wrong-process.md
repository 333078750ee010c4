# A mount in its own PID namespace inspected the wrong process

**Found.** A model that tested the fixes of the mount named callers in other PID namespaces as a lead. The model that followed it ran the mount and a caller in a new namespace with the outer `/proc`.
After a pause of the mount and another client's move of the caller's directory, `unlink("../file")` removed the file in the former parent.

**Cause.** The thread id of a request belongs to the mount's namespace, so `/proc` showed another process, which did not hold the moved directory. Only two of the inspections checked that the namespaces match.

**Fix.** The function that builds every path in `/proc` has the check, so each inspection takes the caller for unknown.

**Test.** `test_mount_ignores_the_proc_of_another_pid_namespace`.

**What remains.** The mount's tests were run with callers outside its namespace, whose thread id is 0. Besides the limits without ptrace permission, mappings got `SIGBUS`, and a transfer at the offset of a preceding io_uring transfer got `EINVAL`.
Two [attempts to allow the mappings](mapping-from-another-pid-namespace.md) failed. None was built for the transfer, because accepting it would repeat bytes after the offset -1.
