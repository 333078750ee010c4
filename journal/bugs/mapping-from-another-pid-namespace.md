# A caller outside the mount's PID namespace cannot read a mapping

**Found by** the model that fixed [the inspection of the wrong process](mount-inspects-wrong-process.md).

**How it shows.** With the mount under `unshare --pid --fork`, reading a private mapping raises `SIGBUS`, and a copy of `/bin/true` ends with `SIGSEGV`.

**Cause.** The mount [refuses a read into the page cache](../mount-page-cache.md) unless `/proc` shows that it serves a mapping. The requests of such callers have the thread id 0.

**Two fixes were first rejected.** The second uses a difference in Linux: after the failure of the read-ahead and of the read of one page, `sendfile` returns the error, but
`filemap_fault` reads once more. It counted the refusals of each handle, and a `read` reset the count. The results are from Linux 7.3.0:

| Policy for the thread id 0 | Mapping, program | First `sendfile` | Second `sendfile` | `sendfile` at the end during a lapse |
|---|---|---|---|---|
| Refuse | `SIGBUS`, `SIGSEGV` | `EINVAL` | `EINVAL` | `EINVAL` |
| Accept every page read | Work | Content | Content | Eight zeros after the end |
| Accept from the third page read on | Work | `EINVAL` | Content | Eight zeros after the end |

The last column is the scenario of `test_sendfile_returns_no_zeros_during_a_lapse`, with up to two calls of `sendfile` in place of each page fault. Both fixes thus replace an error with
[wrong bytes](sendfile-returns-zeros.md), for a file that no process has mapped. No other count helps: on a file of one page, a page fault and two calls of `sendfile` each sent three requests with the same
thread id, offset, size and flags.

| Not built | Objection |
|---|---|
| Refuse only the last page | A mapping still gets `SIGBUS` there, and `sendfile` fails after a part of the file |
| Search an outer `/proc` for a mapping of the file | A container has only its own `/proc` |
| Detect `mmap` by its removal of a page from `FUSE_NOTIFY_STORE` | Eviction and recalls remove it too, and the notification waits for a page lock while it holds `/dev/fuse` |
| Accept every page read if `splice` honors direct I/O | Appears sound, but the test machine's kernel does not honor it, so it could not be tested |

## Fix

The zeros in a lapse [have since been closed](../mount-page-cache.md#mappings-by-default-again) for every cached page, which removed the objection to the second policy. If the mount cannot open the caller's `maps`,
it now serves a page that it has refused twice for that descriptor. A `read` of the range forgets the refusals, so a program that falls back from `sendfile` never caches a page.

**Wrong guess.** One count for each descriptor admitted a `sendfile` of 1 MiB, which sends more than two requests. The count is now for each page.
Counting for each descriptor also killed 7 of 80 concurrent programs, as a model that tested the fix found: the failed read-ahead of one process spares the others theirs. The refusals now belong to the file, and once it has cached pages, all such reads are served. None of 80 was killed then.

**Tests.** `test_mount_pid_namespace.py`.

**Cost.** A program that repeats `sendfile` after `EINVAL` without reading gets the content, and the file then has the rare wrong answers of a mapped one.

**Remains.** A first fault that has waited for another thread's refused read sends only one of its own. Serving every read would end that, but expose each `sendfile` to the wrong answers of mapped files. With `MADV_RANDOM` there is no read-ahead, so the first fault sends only the two requests of a `sendfile` (`random_mapping_from_another_pid_namespace_is_readable`).
