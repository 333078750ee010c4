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
| Find the system call in `/proc/PID/syscall` | Not built. It needs permission to attach with ptrace, which Yama denies to an ordinary user's mount |
| **Refuse unless `/proc/PID/maps` lists the file** | Chosen. One search per mapped descriptor |

Reading `maps` takes the lock that `mmap` holds while it waits for pages in flight, so the search has its own thread
and a timeout. The release of a mapped descriptor drops its pages.

## What remains

An unpatched kernel still answers without a request if the call starts at the cached end of the file, or if a live mapping
has loaded the pages. No FUSE server can observe either case. `docs/mount.md` lists both.

`test_zero_copy_read_is_current_or_refused` fails without the change. It replaces
`test_sendfile_sees_the_write_of_another_client`, which called `fstat` before each `sendfile` and so hid the bug.
