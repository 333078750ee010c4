# Mount: read delegations

## Problem

Linux answers `FIONREAD`, asynchronous reads, `sendfile` and `RWF_APPEND` from `i_size`, without a request. With two mounts, those calls
missed acknowledged writes or overwrote them. Every `read` also cost a query. Of 26 new cluster tests, 24 fail on 0.1.0; the other two guard
against false refusals and stale delegations.

## Protocol options

| Question | Option | Verdict |
|---|---|---|
| When to recall | After the commit only | Written first, and wrong. It keeps the read guarantee, but another client can see the change while the mount still serves the old content, and the audit requires linearizability. Without the first recall, `IsNeverBehindAnotherClientsQueryUnderFaults` fails at its first partition |
| | **Before the commit and after it** | Chosen. It costs a writer of a delegated file two round trips |
| What a new leader knows | Nothing | Not built. Every write after a failover would wait 1.8 s, even without mounts |
| | Each delegation, from the log | Not built. Each `open` would cost a commit |
| | **Groups of 64 inode slots, from the log** | Chosen. After a failover, a file waits if it shares a group with one that was open in the last 10 s |
| The holder's own writes | **Exempt by session** | A recall would add two requests to each commit. An unknown outcome ends the exemption |

## Setting the kernel's size

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_STORE` of the last byte | Not built. It cannot shrink a file, and it fills the page cache |
| A lookup of a hidden name, verified with `statx` | Not sufficient alone: a write or `SETATTR` that has its reply can set the size afterwards |
| The same, verified with `lseek` under the inode lock | Not sufficient alone: two mounts in `fsync` would each hold the lock and wait for the other |
| **`lseek`, and `statx` while a lock holder's request is pending** | Chosen |
| Raising the size while the mount is cut off, so that reads at the end send a request | Not built. `FIONREAD` and append positions would be wrong in every failover, even for unchanged files, and a stopped mount can do nothing |

The first version served probes from the 64 request threads, so blocked writes could delay a recall until it lapsed. The receiver now
defers other requests and stays free.

## Measurements

Local cluster on tmpfs, at a load average of 40 to 140 on 32 cores, so the times are rough. The runs alternated, and the last three counted requests.

| | 0.1.0 mount | With delegations |
|---|---|---|
| `tar x` of 256 MiB, requests to the masters | 26,246, 26,229, 26,237 | 21, 20, 31 |
| `tar x` of 256 MiB, s | 6.2, 7.2, 9.1, 15.1, 6.3, 8.3 | 1.3, 1.4, 3.8, 2.1, 1.8, 4.3 |
| Write 500 files of 4 KiB, s | 2.6, 2.6, 5.8, 5.6, 1.3, 3.4 | 5.7, 2.3, 4.7, 2.0, 2.2, 4.0 |
| Read them, s | 0.9, 0.7, 2.9, 1.3, 0.5, 1.6 | 4.1, 0.9, 3.0, 0.8, 1.2, 1.4 |

Small files gain a request to the leader for each `open`, and a `FLUSH` for each read-only `close`, which releases record locks.
With a paused holder, three successive writes took 1.80 s, 5 ms and 2 ms.

## Other decisions

| Fault | Chosen | Rejected |
|---|---|---|
| `RWF_APPEND` overwrites a concurrent append | A write at the kernel's size may replace only holes | Inspecting the caller needs ptrace permission. Requiring an unchanged size would refuse parallel writers of disjoint ranges |
| Two mounts get one lock | Locks in the log, fenced by session | Refusing locks stops programs such as SQLite |
| io_uring with the offset -1 | Refuse the next transfer at that position | Refusing the first one also refuses the explicit offset 0, and so nearly every io_uring program |
| Calls in a replaced directory | Paths that begin with a directory id | A field beside each path would change every operation and signature |

The differential test found that `CREATE` still used the old path after all targeted tests had passed.

## Readers that block writers

A team with read access could take an exclusive lock, keep a shared one indefinitely, or use up a file's locks and delegations.
Refusing its shared locks would stop SQLite and HDF5 readers, and a lease on them could be renewed forever. The writer therefore
measures its own wait, and then revokes them. A mount verifies its locks after a read whenever the file has changed.
