# Appends failed at a failover if the file had a reader

**Found.** A model that tested [the extension for writers](review6-3-false-end-after-resumption.md) killed the leader beside `open` or `ftruncate`, followed by an append. About 10 of 24
appenders got `ESTALE` each time. It was a regression of that fix.

**Cause.** The new leader answered those calls before the delegation had returned, so the append took its offset from the extended size.

**Fix.** An open for writing waits for the delegation, and so do a change of attributes and `SEEK_DATA` beside an `O_APPEND` descriptor. Reading the code showed a second false
`ESTALE`: every offset between the exact and the extended size counted as a possible end of the file, so a write beyond the end failed.

**Test.** `test_appends_after_an_open_or_a_truncation_survive_a_failover` and `test_write_beyond_the_end_succeeds_during_an_extension`. The tester's script had no error in 7,698 appends and 10 failovers.

**Limits.** Each file that is open for reading and appending takes two threads during a lapse. Beyond about 700 such files the others are extended without their lock, and their appends fail.
With the fix below, five failovers on a loaded machine gave no error with 100 files in two runs, but 7 in 10,275 appends with 300 files and 1 in 12,600 with 600. Only the tester's script shows it.

**Failed attempts.** The first version gave up the lock whenever probes were queued, and its waiting tasks delayed the recalls that would end their wait. The same tester saw errors with 100 files
(r2-clients-7). Those tasks now get threads of their own, and a probe must have been queued for 300 ms. `LongTasksLeaveThreadsForOtherTasks` shows the former.

**`RWF_APPEND`.** It always failed during a lapse. A write at an extended size now succeeds as an append if the caller's system call has an explicit offset, also `pwrite` with `O_APPEND` on a stopped mount.
`test_append_flag_with_an_offset_succeeds_during_an_outage` and `test_append_with_an_offset_outlasts_its_extension` show it. `test_writes_do_not_use_an_extended_size` asserted that error, and now uses the offset -1.

With that offset the kernel would keep the extended size as the position, and the next `write` would go there. So the error stays for it, for asynchronous calls and without ptrace permission, and
`test_append_flag_succeeds_during_an_outage` is an expected failure. Holding the inode's lock for every writable file would make those calls wait. It was not built: it would stop all buffered writes to such files in
each failover, and use up the threads that protect `O_APPEND`.

**Hundreds of files.** A log of the extensions showed two causes. With 300 files on a loaded machine, delegations lapse again about a second after their return. The lock was then released although that second extension had only just
ended, and the kernel still had its size. The mount now synchronizes again in that case. It also checks for a lapse after a write's wait for the size, and counts every locking probe of such a file as a long task; those two alone
left 2 of 4 runs failing. With all three, 2 of 6 runs of `many_files_fail_appends.py` had errors (12 in 36,924 appends), against 6 of 6 (32 in 39,082). In `KernelSizesTest`, `ProbeFromBeforeAnExtensionDoesNotEndASynchronization` and
`BlockedProbesOfAppendedFilesLeaveThreadsForOtherProbes` each failed 10 of 10 runs without their change. No test shows the two checks in `FileSystem`, which need a kernel and a lapse between two of its statements. The other cause remains: when probes
queue for 300 ms, the size is extended without the lock, because waiting longer would give a false end of file.
