# `put` overtakes a direct write that began earlier (open)

**Found by** a model that tested the clients. It held an `O_DIRECT` overwrite at a page fault. `put` exited 0 with part of that write.

**Cause.** The write updates the times only when it begins. The upload [waits for pending writes](put-overtakes-pending-write.md) with
`lseek(SEEK_DATA)`, which a direct overwrite does not block, because it holds the inode lock in shared mode.

**Attempts.** Five calls on a read-only descriptor were tried against the held write, on ext4 and XFS, with the same results on both.

| Call | During the direct write | On a frozen file system |
|---|---|---|
| `lseek(SEEK_DATA)`, `fsync`, a direct read, `FIEMAP` with `FIEMAP_FLAG_SYNC` | Returns | Returns |
| `fremovexattr` of a name that cannot exist | Waits | Waits |

The last call was rejected: `put` would hang between `fsfreeze` and the thaw, which is when a backup runs. Reading twice does not help either,
because both passes see the same half-written file.

**Test.** `test_upload_waits_for_a_direct_write`, an expected failure.
