# A false end of file after a stopped mount resumed, and beside a writer

**Found.** A model that reviewed the fix of [the false end of file](K9-false-end-of-lapsed-mount.md) called `stat` beside asynchronous reads, and stopped the mount for 2.3 s.
A model that tested the clients got it continually from a mount that reached only the followers (t2-clients-10). The case of a writable descriptor was a known issue.

**Cause.** Every reply with attributes ended the extension of the size, although the delegation had not returned and appends recalled nothing. A file with a writable descriptor
was never extended.

**Fix.** Only the return of the delegation ends an extension. Before the reply to `stat`, or to a short read of pages, the mount invalidates the inode, so that the kernel keeps its size.
Files with writers are extended too. A write whose offset can be an extended size fails with `ESTALE`. The kernel does not raise its size after an asynchronous write that began
below an extended one, so a probe precedes that reply, until the release of a later probe shows that no such write is left. With an `O_APPEND` descriptor, the mount first takes the lock of the inode
and keeps it, so that appends wait instead of failing.

**Test.** `test_stat_does_not_end_an_extension`, `test_stopped_mount_gives_no_false_end_of_file`, `test_appends_wait_for_the_end_of_an_extension` and `test_writes_do_not_use_an_extended_size`. The reviewer's script saw no
false end in 12 stops and 12,064 appends; it had seen 4 to 20.

**Cost and limits.** These concern files that are open for reading on the mount. `RWF_APPEND` fails during a lapse, also one of a failover. Appends through `O_APPEND` wait
during a lapse instead of being buffered, and fail if they begin while the mount is stopped. Twelve writers had no error and no wrong position in 12 pauses of the masters or their leader.

**Failed attempts.** The first version probed before every extending write for 10 s after a lapse, which made small writes about 100 times slower on a loaded machine.
