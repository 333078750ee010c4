# Mount: `getcwd` and `..` after a remote move

## Problem

`follow_dotdot` returns the cached `d_parent` without a request, and `getcwd` reads only dentries. After another client moved a
directory, `unlink("../file")` in it succeeded in the old parent.

## Options

| Option | Verdict |
|---|---|
| `default_permissions`, which sends a `GETATTR` for each traversed directory | Not built. It enforces modes, and leaves `getcwd` |
| Inspect the caller at the next request in the old parent | Built first, and replaced in c164ae4. It missed `getcwd`, `d_ino`, paths that leave the mount and callers without `/proc` access. It raised the median `stat` from 208 to 333 µs |
| A delegation for each cached directory | Not built. `O_PATH` sends no request, so every cached directory would need one, and one `find` would exhaust the team's limit. Eviction with `d_invalidate` detaches what is mounted on the directory |
| **One delegation of the mounted tree, and a list of its changes** | Chosen. Lookups cost nothing, and a mount has constant state on the leader. Each directory change asks every mount of the tree |

| Kernel operation | Verdict |
|---|---|
| `FUSE_NOTIFY_INVAL_ENTRY` or `DELETE` | Not built. `..` keeps the old parent, and `getcwd` checks only the last dentry for being unlinked |
| **A lookup of the new name that returns the old node** | Chosen. `d_splice_alias` moves the dentry with everything below it |
| The same for the lookups of programs | Not built. A `rename` would find one node under both names and succeed without a request |

## Two mounts that wait for each other

`__d_unalias` needs the locks of both parents and `s_vfs_rename_mutex`, which a mount's own `rename` holds while it waits for the other
mount. A failed revalidation needs no lock and makes the kernel forget an unused directory: five such pairs of renames took 15 to 18 ms.
With both directories in use they took 1.01 s. The mount then changes the inode's type, `fuse_make_bad` runs, and `..` gives `EIO`.

## Measurements

On c164ae4 plus the io_uring check, at `-O1`, on tmpfs, without polling, at a load average of 30 on 32 cores. Medians of 100 renames of a
directory through a mount, in ms:

| Other mounts of the tree | None has cached it | All have |
|---|---|---|
| 0 | 3.5, 3.0, 3.1 | 2.9, 2.9, 2.8 |
| 1 | 5.2, 5.4, 5.1 | 8.2, 8.2, 7.9 |
| 8 | 5.5, 5.3, 5.3 | 8.7, 10.1, 9.5 |
| 32 | 9.9, 9.5, 9.2 | 16.3, 16.8, 15.5 |

In 2,506 remote moves of an ancestor of the current directory, beside local `stat`, `rename` or `rmdir` loops in 1,922 of them, every
`getcwd` and `..` was right.

Long differential runs found two false errors after the targeted tests had passed. `ENOENT` from a rename makes the kernel unlink the
source (seed 44), and unlinking a dentry a second time displaced the directory that had replaced its parent (seed 186).

## What remains

`readlink` of `/proc/PID/fd/N` shows the old name of a file that another client has renamed. procfs answers it from the dentry, and
`d_splice_alias` moves only directories.
