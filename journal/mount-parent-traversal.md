# Mount: `..` after a remote move

## Problem

`follow_dotdot` returns the cached `d_parent` without a request. After another client moved a directory, `unlink("../file")` in it
succeeded in the old parent. The regression test shows this on 0.1.0.

## Options

| Option | Verdict |
|---|---|
| `default_permissions`, which sends a `GETATTR` for each traversed directory | Not built. It enforces modes, and cannot distinguish `../file` from `file` |
| Fail the old parent's node | Not built. The root node cannot be replaced, and other users of the parent would fail |
| Delegations on directories, with a lookup that moves the dentry | Not built. It is the only option that also corrects `getcwd`, but the mount does not know which cached directories are in use, so each would need a delegation |
| **Inspect the caller at the next request in the old parent** | Chosen. Only paths with `..` cost queries, two for each level |

The inode number does not identify the origin, because a renamed directory has an old and a new node. `name_to_handle_at` returns the
node id without a request. Without ptrace permission the path is unknown, so every directory that the caller holds counts as an origin.
That gives false errors instead of wrong results.

## Cost

Median of 500 `stat` calls in microseconds, alternating, at `-O1` and a load average above 100 on 32 cores: 331, 334, 334 in a directory
with a subdirectory, which is inspected, and 208, 209, 207 in one without.

## Cases that remain

The causes in docs/mount.md were read in `fs/fuse/dir.c`, `fs/fuse/file.c`, `fs/d_path.c` and `io_uring/rw.c`. The position after
`O_APPEND` could be exact only if each append were synchronous and failed when another client's came first. That would end concurrent
appends, so it was not built.
