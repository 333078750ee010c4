# `lseek` returned a size that was 1 TiB too large

**Found.** A model that reviewed the fix of [the false end of file](K9-false-end-of-lapsed-mount.md) stopped a mount for 0.45 s during `lseek(SEEK_END)`.

**Cause.** The call returns the kernel's size, whatever the reply says. The watchdog could extend it before the reply, and with `--metadata-cache` there was no request at all.
By reading, the mount also extended every file when it noticed the watchdog's work, also one whose reply it was preparing.

**Fix.** One rule replaces three timers and reference counts: a size is extended exactly while its delegation has lapsed, and `lseek` waits for the delegation. The mount
checks that and replies under one mutex. Before it replies, it puts the reply into shared memory; if it stops there, the watchdog sends the reply, and extends the size later.
Attributes of open files are not cached.

**Test.** `test_stops_during_seeks_extend_every_size_and_return_none`. The reviewer's script saw no wrong size in 88 stops, with and without the cache.

**Cost and limits.** With `--metadata-cache`, `stat` of an open file asks the masters. After a lapse, `lseek` waits for the delegation. No message tells when the caller has
read the size, so the mount assumes that it gets the CPU within 180 ms of its reply, if a lapse or a stop begins just then.

**Failed attempts.** Skipping a file during its reply only reduced the error, to 1 of 4 runs, and left that file with a false end. Storing zero bytes, which would lock no page, does not
raise the size.

**Second cause.** A model that tested this fix still got the wrong size for a mapped file that grew (r2-clients-2). A reply with a new time makes the caller drop the
pages, and so wait for one that the stopped mount had not read. The mount now makes the kernel discard the reply, since the size has been verified.
`test_seek_does_not_wait_for_a_page_after_its_reply` shows it.

**What remains.** The assumption of 180 ms gives a wrong answer. A caller with `SCHED_IDLE` beside a busy thread got the extended size in 3 of 4 runs of at most 10 s, in which the mount was stopped repeatedly.
`test_seek_of_a_delayed_caller_returns_no_extended_size` is an expected failure. No fix exists, and none was built. After the reply, the call reads the size at an unknown time, and that must be exact. From 1.8 s after a stop,
the same size must be extended, or other readers see a false end of file. Waiting for the caller would exchange one wrong answer for the other.
