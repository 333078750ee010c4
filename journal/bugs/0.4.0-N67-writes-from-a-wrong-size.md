# Writes failed with `ESTALE` when the kernel had a wrong size (N67, N69)

**Found by** models that tested the mount. All cases were expected failures.

**How it showed.** An append failed if it began on a stopped mount, or with `RWF_APPEND` in an outage. An overwrite failed, with the other buffered writes of the file, if its offset had just been the size:
without ptrace permission beside another client's appends, and always if two threads wrote a file that was open under two names.

**Cause.** The kernel takes the offset of an append from its size, and the request does not say so. An append at an extended size was refused, because it would leave a position 1 TiB too large.
Any write at a possible size was committed with `expects_no_data`, even if the mount knew that the offset had data. Two names have two inodes, whose locks do not order their writes.

**Fix.** The writes of a file are placed in one order for all its descriptors. If the offset has data, the caller's system call decides. A write that remains ambiguous, and an append at an extended size, has no effect:
it waits until the kernel has the exact size, and gets `EINTR`. The repeated call has the right offset. If the kernel cannot get that size, the error is `ESTALE`, so that no program loops.

A request that holds the inode's lock could also wait until its timeout for a failed probe to be repeated, because that probe needed the lock. It is now repeated without the lock. That was a tester's lead, and has no test.

| Not chosen | Objection |
|---|---|
| A short write of no bytes | `stdio` repeats it, but a caller that ignores the count loses data without an error |
| `ERESTARTSYS` | FUSE rejects that number in a reply |
| `EINTR` for [`RWF_NOAPPEND`](0.4.0-N16-noappend-write-is-appended.md) too | Plain appends beside another client's, which succeed today, would get it |

**Wrong guess.** The first version took every offset below the size for data. A model that tested it had two mounts write the halves of a new file, and `stdio` and `io_submit` got `EINTR` in the hole, where `expects_no_data` had accepted them.
Such a write is now committed synchronously with that condition, and gets `EINTR` only if it is refused. That costs a commit for each, until a probe has narrowed the sizes.

**A regression that stored wrong content.** The same model sent `RWF_APPEND` of 3 MiB through `io_submit`. The kernel sends all parts at once, only the first was refused, and the others were stored: 6 of 153 writes. No release had it.
A write that may be asynchronous by its descriptor is again buffered with `expects_no_data`, so that its parts fail together. Since Linux 6.13 any descriptor can be asynchronous, so a write that continues a refused one is
refused too, until a probe has had the lock of the inode. The model's script then had no such write in 200.

**Tests.** `test_mount_write_retries.py`.

**Remains.** A program that does not repeat a write after `EINTR`, such as one that uses `stdio`, still sees an error (`append_needs_no_retry_after_a_mount_resumes`).
