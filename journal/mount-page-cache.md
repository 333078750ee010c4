# Mount: `sendfile`, `splice` and the page cache

## Problem

Files are opened with `FOPEN_DIRECT_IO`, yet `splice` on an open descriptor returned `old` after another client had
written `newer` (Linux 7.3.0). Since the kernel commit "splice: Use filemap_splice_read() instead of
generic_file_splice_read()", `fuse_splice_read` ignores that flag, and `filemap_splice_read` sends no request for a cached
page or for an offset at or after the cached size. The stable patch "fuse: fall back to copy_splice_read() on
FOPEN_DIRECT_IO" corrects this, but the test machine's kernel lacks it.

`mmap` turned out to be sound: `fuse_file_mmap` refuses shared mappings and drops the cached pages for each private one.
In the same experiment a new mapping showed `newer`.

## Options

| Option | Verdict |
|---|---|
| Invalidate the pages after each reply | Not built. A second call can arrive before the invalidation, and a page fault would fetch its page again indefinitely |
| Poll the masters and invalidate | Not built. It bounds the staleness by a clock, which is weaker than the read guarantee |
| Refuse every read into the page cache, which has no lock owner | Tried: `splice` returns `EINVAL`. Executables and private mappings need those reads |
| Find the system call in `/proc/PID/syscall` | Not sufficient alone. It needs permission to attach with ptrace, which Yama can deny to an ordinary user's mount. Added later as a second check |
| **Refuse unless `/proc/PID/maps` lists the file** | Chosen. One search per mapped descriptor |

Reading `maps` takes the lock that `mmap` holds while it waits for pages in flight, so the search has its own thread
and a timeout. The release of a mapped descriptor drops its pages.

`test_zero_copy_read_is_current_or_refused` fails without the change. It replaces
`test_sendfile_sees_the_write_of_another_client`, which called `fstat` before each `sendfile` and so hid the bug.

## Two more cases closed

Experiments ran on Linux 7.3.0. Function names are from the source of 6.12.

| Case | Change | Test that fails without it |
|---|---|---|
| A process maps the file through one descriptor, and calls `sendfile` on another | Before a descriptor counts as mapped, `/proc/TID/syscall` must not show a splice call. It needs ptrace permission | `test_zero_copy_read_is_current_or_refused[True-...]` |
| `copy_file_range` inside the mount copied the pages of a mapping | The mount answers `EINVAL`. After `ENOSYS` the kernel falls back to `splice` | `test_copy_file_range_does_not_use_the_pages_of_a_mapping` |

The system call is checked only until a descriptor is mapped. Later read-ahead comes from a running thread, whose call `/proc` does not
show, and waiting for it to block would end the overlap.

## Why the end of the file stays stale

`filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` compare the offset with `i_size` before any request. They are
current only if `i_size` is never below the real size. But `lseek(SEEK_END)` returns that same field after its GETATTR, and no request
follows. So after a correct `lseek` the field is exact, and the next remote append makes it too small.

A prototype kept `i_size` above the maximum file size anyway. LOOKUP and CREATE replied with that size. An attribute invalidation before
each GETATTR reply without a file handle made the kernel fill `stat` but not the inode. (A zero-length `FUSE_NOTIFY_STORE` cannot raise
`i_size`: `fuse_write_update_attr` requires `written > 0`.) It was rejected:

| Call, on a file of about 100 bytes | Exact size | Prototype |
|---|---|---|
| `sendfile` or an AIO read at the old end, after a remote append | 0 | `EINVAL`, current bytes |
| The same after one `lseek(SEEK_END)` | 0 | 0 |
| File position after an `O_APPEND` write | 106 | 1,125,900,980,584,449 |
| `statx` with `AT_STATX_DONT_SYNC` | 106 | 1,125,900,980,584,448 |
| `FIONREAD` | 100 | 1,073,741,824 |
| 5,000 appends, each followed by `lseek(SEEK_END)`, beside four processes that call `stat` | 578 too small | 276 too small, 3,949 too large |

## Why a mapping's pages stay visible

`filemap_fault` needs an up-to-date page in the inode's cache, and `filemap_splice_read` returns any such page without a request. For one
descriptor that is both mapped and spliced, only passthrough separates the two. None of these was built:

| Option | Objection |
|---|---|
| A node id per lookup | It does not help that descriptor. A changed id makes `fuse_dentry_revalidate` drop the name, so `/proc/PID/exe` would end in "(deleted)", and locks and inotify watches would no longer be shared |
| `FOPEN_PASSTHROUGH` with a backing file for mappings | It needs `CAP_SYS_ADMIN`, and `fuse_file_mmap` then no longer drops old pages for a new mapping |
| No page cache unless an option allows it | Executables, shared libraries and git would fail by default |
| Writers wait until every mount has invalidated its cache | A paused mount cannot invalidate, and its kernel keeps answering. Writers would have to wait for it indefinitely |

## `lseek`

The last row of the prototype's table exposed a race in the unchanged mount. `fuse_change_attributes` discards a reply if any other reply
was applied since its request was created, even an older one. `stat` copies its own reply, but `lseek` reads the inode.

`SEEK_DATA` and `SEEK_HOLE` now have their own operation: 699 of 5,000 results of `SEEK_HOLE` were too small before, and none after.
`SEEK_END` has no operation. The mount cannot know when the kernel applies a reply, and an invalidation discards the reply for `lseek`
too. A one-byte `FUSE_NOTIFY_STORE` would raise the size, but it writes into the page cache and cannot follow a truncation, so it was not built.

## No page cache by default

Release 0.3.0 could still return [zeros from `sendfile`](bugs/sendfile-returns-zeros.md), and old pages on a mount that no probe reaches. We looked once more for a fix
that keeps mappings, because git and programs on the mount need them, including the last page of a file.

No order of messages suffices for one inode. `filemap_splice_read` takes a reference to the last page, and reads `i_size` afterwards. For a caller that is
preempted in between, any size above the page's end gives zeros, even after the page was dropped. Any other size gives a new caller a false end of file.
Neither sends a request. Only the last option was built; the others are judged from the kernel's behavior as described above.

| Option | Verdict |
|---|---|
| Drop the last page, wait, then raise the size | Ends the deterministic case, but makes the content depend on the scheduler |
| Evict the page with `POSIX_FADV_DONTNEED`, which skips a referenced page, as a test for such callers | It also skips a mapped page, and each `open` or `mmap` detaches the page regardless of references |
| Store the new bytes in the page with `FUSE_NOTIFY_STORE` | It raises the size before it copies, and during an outage there are no bytes |
| Refuse only a partial last page | git reads the checksum at the end of each pack and index, and programs would fail depending on their size |
| Never raise the size of a mapped inode, and give later opens a new one | Replaces rare zeros with a certain false end of file |
| A mapping blocks appends, like `ETXTBSY` | A reader would block writers without a limit, or lose the block in an outage |
| `FOPEN_PASSTHROUGH` to a second, detached FUSE mount, so that only mappings see its pages | Would keep git working, but only with `CAP_SYS_ADMIN` and Linux 6.9, and Debian 12's libfuse lacks it. A new mapping would no longer drop old pages. The best remaining candidate |
| **Refuse page reads, unless `--allow-mmap` is given or `splice` honors direct I/O** | Chosen |

The test for that kernel patch splices a hidden file of size zero, for which only direct I/O sends a request. It runs at the first page read, because a probe at the
start would make an immediate unmount fail with `EBUSY`. Linux 6.18.44 lacks the patch, and no patched kernel was available. With `O_DIRECT` added to the
probe, which selects the same function in the kernel, the mount served mappings.

The cost is that git, programs and overlayfs's copy-up need the option on such kernels. `mmap` itself sends no request, so the refusal is `SIGBUS`, and only the mount's log names the option.

## Mappings by default again

That refusal [killed ordinary programs](bugs/0.4.0-mount-3-mappings-get-sigbus.md), so it was removed, with its probe.

Passthrough to a second mount was again not built. The mount cannot know at `open` whether a mapping will follow, so every `open` would register a backing file. The second inode would need its own
sizes and recalls. Mounts without `CAP_SYS_ADMIN` would still need the design below, so it would only add a mechanism.

Instead, the states with a wrong page were closed one at a time:

| State | Change | Test in `test_mount_sendfile.py` |
|---|---|---|
| A pending read keeps the last page in the cache, and the extension begins after 150 ms | A notification drops only that page, and the extension waits for it without a timer. A READ for the page also proves its absence | `sendfile_returns_no_zeros_during_a_lapse[disconnected]` |
| The same on a stopped mount | The watchdog drops the last pages of all files before any others | `...[stopped]` |
| The last page is read while the size is extended | The read suspends the extension, and replies once a probe has seen the exact size. Without a path it fails | `last_page_is_not_read_under_an_extended_size`, `unreachable_mount_sends_no_zeros` |
| A pending read keeps all later pages in the cache during an expiry | Notifications for the ranges between pending reads | `expiry_drops_the_pages_after_a_pending_read` |
| No path leads to the mount, so no probe drops pages | A notification after the failed probe | `unreachable_mount_sends_no_old_page` |

Holding the last page's read until the delegation has returned was rejected: the recall that precedes the return waits for that locked page.

Notifications had been avoided because a thread that waits in one keeps the device open after `SIGKILL`. These threads hold only the watchdog's clone and the write end of a pipe, and the watchdog fails requests until
that pipe is closed. They also avoid the ranges of known reads.

Three cases remain. A caller that is preempted between taking the last page and reading the size can get zeros. If the mount and its watchdog are both frozen, nothing drops pages. The watchdog of a stopped mount cannot see pending reads, so one of
them delays the removal of later pages, except last ones.
