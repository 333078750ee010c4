# Mount: answers that Linux gives alone

Three wrong answers remain in docs/mount.md. The causes were read in recent versions of `fs/fuse/file.c` and `fs/fuse/dir.c`, and
experiments ran on Linux 7.3. An option without a result was not built.

## Position after an overtaken append

`fuse_direct_write_iter` calls `generic_write_checks`, which sets `ki_pos` to `i_size`, before any request. The reply can only add a
length of at most the request's; more is `EIO`. `fuse_file_llseek` answers `SEEK_CUR` without a request. When two kernels have selected
the same offset, one call must therefore fail or get a wrong position. With two mounts that each appended 200 records, 200 positions were
wrong, and 209 with `O_SYNC`. So synchronous appends do not help.

| Option | Objection |
|---|---|
| Fail the overtaken write with `ESTALE` or `EINTR`, or return 0 | Concurrent appenders lose records unless they retry, and stdio does not retry an error |
| `FOPEN_NONSEEKABLE` for `O_APPEND` | Python's `tell()` raises `ESPIPE`, even for a single appender. `F_SETFL` bypasses it |
| `pidfd_getfd` and `lseek` from the mount | The write stores its position after the reply, so the correction races with the caller's next call |
| Hold the inode lock on all mounts but one, with a pending `SEEK_END` | Exact in principle. But a blocked writer sends no request, so the right to append would have to circulate among all clients that have the file open, even idle ones, and each append would wait for a whole cycle |

## Position after io_uring with the offset -1

`fuse_direct_IO` advances a local copy of `ki_pos`, whether or not `io->async` is set. The request equals one with an explicit offset.

| Option | Verdict |
|---|---|
| No `FUSE_ASYNC_DIO` | The position stays, and short reads [repeat bytes](mount-asynchronous-io.md) |
| No `FOPEN_DIRECT_IO` | The position advances, but shared mappings become possible and are never revalidated |
| Refuse every io_uring transfer at the position | Also refuses the explicit offset 0, and so nearly every io_uring program. Without ptrace permission it still misses `O_NONBLOCK` |
| **Look for -1 in the caller's submission queues** | Chosen. It needs ptrace permission, a ring that the kernel allocated, and a slot that has not been reused |

## `flock` on a directory

`fuse_dir_operations` has no `flock`, so the system call takes a local lock. It succeeded while the mount's process was stopped.
`FUSE_FLOCK_LOCKS` and `FUSE_POSIX_LOCKS` affect only `fuse_file_flock` and `fuse_file_lock`, and no mount option or open flag selects
other operations for a directory. `fcntl` locks are right: an exclusive one gave `EBADF`, and shared ones never conflict.

| Option | Objection |
|---|---|
| Refuse `OPENDIR` | Ends `readdir` |
| The mount locks each open directory itself | `LOCK_NB` reports a conflict that does not exist, and a blocking call never returns |

## Later attempts

**io_uring without ptrace permission.** `/proc/PID/fdinfo` of a ring lists its submissions, and needs only the weaker permission that Yama leaves. The ring's poll reaches the mount before the
transfer, so that seemed the moment to read it. With the mount stopped in that poll, the file had no fields of the ring on Linux 7.3. Afterwards the entry is consumed. So this remains open.

The [name in `/proc/PID/fd`](bugs/descriptor-link-has-old-name.md) and the [false end of file at level 1](bugs/false-end-at-level-1.md) have their own entries.
