# An `RWF_NOAPPEND` write at an old size is appended (open)

**Found by** a model that [wrote tests for the mount's caveats](mount-caveats-without-tests.md). Release 0.4.0 deleted its expected failure, which is restored.

**How it shows.** Beside another client's appends, a mount without ptrace permission appends an `RWF_NOAPPEND` write whose offset was the size a moment ago.

**Cause.** The mount cannot tell it from an append. On Linux 7.3.0, a trace of the mount's reads showed that the two requests differ only in their id.

| Option | Verdict |
|---|---|
| Commit at the offset, which is right for both calls | Impossible once the other client's append is committed there: an append would overwrite it |
| Fail with `ESTALE` | Built earlier and withdrawn: it fails plain appends too |
| Tell them apart by the lock of the inode, with parallel direct writes | Not built. Both take it exclusively at the end of the file |
| Keep a false size in the kernel, so that appends have a recognizable offset | [Rejected earlier](../mount-page-cache.md#why-the-end-of-the-file-stays-stale): it becomes the file position |
| Read the caller's system call | Already done where ptrace permission allows it |

**Test.** `write_without_append_at_an_old_size_uses_its_offset`, an expected failure.
