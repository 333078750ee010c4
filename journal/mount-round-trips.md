# Mount: round trips for each small file

## Problem

Over a round trip of 30 ms, `tar x` took 14 round trips for each file of 20 kB, `tar c` 13 and `ls -lR` 5, including their start and their directories. The goals were 6, 5 and 2, without weaker consistency.

## What they are for

From a trace of the FUSE requests for files in `small/0/`, and the servers' request counters:

| `tar c` | Before | Now |
|---|---|---|
| `fstatat`: LOOKUP, GETATTR | 2 | 2 |
| `openat`: LOOKUP, and the delegation in OPEN | 2 | 2, with the lookup of extents beside the second |
| `fstat` before and after reading | 2 | 2, with the chunkserver's read beside the first |
| Three READs: two lookups of extents, and three reads | 5 | 0 |
| Sum | 11 | **6** |

| `tar x` | Round trips | Needed because |
|---|---|---|
| LOOKUP of two directories | 2 | Another client may have moved them |
| LOOKUP of the absent file | 1 | The kernel sends it even before `O_EXCL` |
| CREATE, and its delegation | 2 | The request for a delegation needs the file id |
| The data, and its commit | 2, and one more above 14 kB | TCP restarts its slow start on the idle connection: `utimensat`, which completes the writes, took three round trips for 10 kB and four for 20 kB |
| Time, owner and mode | 3 | Each call returns only after its commit |
| GETATTR within `fchown` | 1 | The kernel reads the mode, to clear a set-user-ID bit |
| Sum | **12** | |

`ls -lR` takes **4**: LOOKUP of two directories and of the file, and GETATTR.

Measured over 30 ms with 100 files on a busy machine, in single runs, the elapsed time for each file is now 6.8 round trips for `tar c`, 13.9 for `tar x` and 4.5 for `ls -lR`. **All three goals are missed.**
`test_mount_round_trips.py` asserts the numbers of requests.

## Prefetching

A read-only `open` fetches a file of up to 256 KiB, by the size of the preceding lookup. A read uses that content only if the delegation, after the wait, shows the same version, so it is as current as any other read. The cost is one wasted
read for a program that opens a small file without reading it.

Starting the sequential stream at `open` would have needed less code, but its reads block a thread for the whole timeout of an outage and then repeat as range reads. A prefetch is abandoned after 0.5 s instead.

## What remains

None of these was built. The savings are counted, not measured.

| Change | Saves | Obstacle |
|---|---|---|
| Answer the LOOKUP of a directory from the node table | 2 of `ls -lR`, which meets its goal, and 2 of `tar x` | See below |
| Let a file's delegation cover its attributes | 1 of `tar c`, which meets its goal, and 1 of `tar x` | Updates, renames, removals and retention locks would all need both recalls, because they change the link count or the change time |
| Grant the delegation in the reply to CREATE | 1 of `tar x` | The grant needs a logged group, and the holder's id in a mutation |
| Send the time of `utimensat` in the commit of the data | 1 of `tar x` | A new logged field. Sending both at once is wrong, because a later commit replaces the time |
| Answer GETATTR from the preceding LOOKUP | 1 of `tar c` and of `ls -lR` | `open(O_PATH)` and a later `fstat` send the same two requests |

Together they would leave `tar x` at 6, or 7 with the slow start.

**Directory names.** The delegation of the tree is recalled only after a directory has moved. Answering from it would still show every acknowledged change, but another client could see the move first, so paths would no longer be linearizable.

| Option | Why it is not enough |
|---|---|
| Answer at once, and verify the directories beside the lookup of the file | A failed verification must restart the path walk with `ESTALE`. After an error in a revalidation, the kernel instead unlinks the dentry and repeats only that lookup. `O_PATH` sends no further request at all |
| Recall the trees before the proposal, if its path resolves to a directory | Earlier commands that are not applied yet can put a directory at that path, or give the mounted tree another one |
| Recall all trees of the team before each command that might move a directory | Sound, but that includes every S3 delete, which removes emptied parents. Each would wait for mounts that do not contain it, and for 1.8 s after a failover |
| Log the recalled trees with the command, and refuse it at its application if it changes another one | Sound and exact, so this is the one to build. It needs a feature level, a retry of the refusal, and simulation |

Until then, `--metadata-cache` removes the lookups of directories for users who accept its staleness.
