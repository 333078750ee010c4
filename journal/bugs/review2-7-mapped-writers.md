# Two mounts that wrote and mapped one file reported a false end of file

**Found.** A model that reviewed the fixes of the mount saw writes take 1.8 s, and asynchronous reads miss acknowledged bytes. Release 0.2.0
does the same.

**Cause.** A recall waited for a page, whose read waited for the mount's own write, which waited for the other mount's recall. Only the
expiry of a delegation ended that.

**Fix.** While the read of a page waits for a write, a recall waits only 20 ms for the pages, and verifies the size with probes that take no
lock. If one of them blocks on the page, another follows.

**Test.** `test_mounts_that_write_and_map_one_file_stay_current`. `mapped_writers_see_false_end_of_file.py` had no false end in three runs.

**Cost and limits.** In that state, `sendfile` could return an old page of the mapping; see the second fix.
`mapped_writers_stall_each_other.py` made about 660 writes in 15 s on a loaded machine, the slowest in 1.2 s; its control made 4,202, the
slowest in 0.8 s.

**Failed attempts.** The test still failed in 3 of 48 runs, after a first write of 1.8 s. Giving each probe a name of its own changed
nothing, because a blocked first lookup holds up all others in its directory. The mount now looks up the hidden name when a file is mapped.
Doing that only once it was also writable still left 7 slow runs of 112. The stall can return if the kernel evicts that name.

**Second fix.** The cycle needs a locked page that waits for a write. While a file is mapped, each write now completes before its reply, so no read of pages has to wait. Only the first one
completes the earlier writes, when no page is cached yet, and only then does the limit of 20 ms apply. A write drops the pages before its reply if a read of them has overlapped it.
`test_sendfile_returns_no_old_page_while_two_mounts_write_and_map` was an expected failure, and passes.

**Cost of the second fix.** On a loaded machine, in two runs each, 200 writes of 4 KiB to a mapped file and an `fsync` took 0.9 to 1.3 s instead of 0.02 s, and 1.7 s instead of 0.06 to 0.3 s
beside a process that scanned it. FUSE does not report `munmap`, so this lasts until the mapped descriptor is closed. A model that tested the fix measured 11.7 s instead of 0.09 s for 1,000 writes after a `munmap`. Other files are not affected. [That has been fixed](slow-writes-after-munmap.md).

**A regression of that fix.** Asynchronous writes now kept the kernel's 12 background requests while they waited for pages, whose reads were queued behind them. With two mounts that scanned and wrote one file,
32 such writes took a median of 5.8 s instead of 1.3 s. With 48 background requests, 100 writes still took 14.6 s instead of 3.9 s. Without `FUSE_ASYNC_READ` the two loads take 0.6 and 1.8 s, and
`test_page_read_does_not_queue_behind_asynchronous_writes` passes. On a loaded machine, scanning a mapping of 128 MiB then took a median of 0.25 s instead of 0.22 s. Like any other call, a page fault whose request the
mount has received now ends only with its reply, even after `SIGKILL`. A model that tested the fix saw that take one timeout during an outage, and saw `MADV_WILLNEED` block as long. [The former has been fixed](page-fault-ignores-sigkill.md).

**Rejected.** Failing the blocked read can give `SIGBUS`. `POSIX_FADV_DONTNEED` skips mapped pages, a smaller size discards the private copies of mappings, and a notification for the other
pages can block while it holds the device.
