# What a mirror needs from the masters

Problem: `rclone sync` between two gateways copied an unchanged snapshot in full. A mirror must recognize unchanged content, send only appended bytes, and
find 100 changes among a million files in 5 s. An inode of a small file should later fit in 160 bytes, and 8 bytes cost 8 GB at a billion files.

Only the chosen options were built. The figures of the others are estimates.

## Identity of content

| Option | Bytes per file | Assessment |
|---|---|---|
| Size, time and CRC32C | 0 | Wrong. A writer sets the time, and all blocks that end in their own CRC have one CRC |
| File id and version | 0 | The old opaque ETag. A snapshot has new ids, which caused the full copy |
| Extents | 0 | Exact, but costs a lookup for each file, and compaction changes them |
| A digest of every file | 16 to 32 | Parallel segments, concatenations and writes at an offset cannot compute one |
| A new content id | 8 | Duplicates the next row |
| **The version alone** | 0 | Chosen. All files draw versions from one counter, which a restore advances. Snapshots, renames, compaction and `touch` keep it |

The opaque ETag and `diff` now use the version. Unequal versions prove nothing, so `diff` then compares CRCs, and bytes if those agree.

## Digests

- **A field of the inode** costs every file, or a side table.
- **An attribute that the masters remove at each write** needs a new rule, and a search in every append. It would also allow adding a digest to an existing file.
- **An attribute with the size, valid while `rewrite_version` is zero.** Chosen. A publication clears that field, and every write either sets it or extends the file.
  It needs no feature level. A mirror must copy the attribute only while it is valid, because its own publication clears the field. The same holds for `s3.digest`.

## Appends

- **A lineage id that appends keep** costs 8 bytes. A file and its snapshot can be appended to differently, so the first append to a copy must also start a new lineage.
- **The id and `rewrite_version` of the live file.** Chosen, at no cost. While both are equal and the masters were not restored, the earlier content is a prefix; readers
  already rely on that. The mirror must then learn the ids of the live tree. It needs that tree anyway, because snapshots drop retention locks.

## Finding changes

| Option | Memory | Entries read for 100 changes in a million files | Drawback |
|---|---|---|---|
| Snapshot and list both trees, as `diff` does | A second tree, and its quota | 2,000,000 | The snapshot alone takes [977 commands](tree-snapshots.md) |
| Read the log | None | All commands of the cluster | It has requests, not effects, and is truncated |
| The version of the last change below each directory | 8 bytes per directory | 100,000 at 1,000 files per directory | A flat directory of frames is read whole |
| **A bounded table of changes** | About 24 bytes and a name per change | 100 | A mirror that falls behind it must list everything once |
| A snapshot that only copies before a write, kept between passes | The changed inodes and their ancestors | 100 and their ancestors | Each mirror slows every write below its root, and holds replaced data while it is down |

The table is chosen, because it costs an inode nothing. Two things differ from its first design:

- **It is not replicated.** Each master derives it from the log, as it does the `DirectoryHistory`, so it adds nothing to snapshots or to their load time. A master that has
  loaded a snapshot answers "the root was replaced", and the mirror lists everything once. Only the set of tracked teams is replicated, because each record takes a version from the
  replicated counter. A team that nobody mirrors pays one comparison for each change.
- **It returns paths with their present state, not operations.** Replaying renames needs every record in order, and none may be merged. With paths, a repeated write keeps one record,
  a lost record can only mean "list this subtree", and the first run, the fallback and the incremental run are one algorithm.

A model by file id could skip the listing of a renamed directory. It was dropped: a directory can leave the tree, change and return between two pages, and the client cannot tell that
the first page omitted those changes.

## One instant

My first assumption was that reading records until none is new never ends in a busy tree. It is enough that one page holds all remaining records, because a page is atomic.
A page lists a new directory of under 1,000 entries itself, so that a stream of new directories cannot keep the mirror one listing behind.

That gives the metadata of an instant. Its content stays readable by id after a rename, an append, a replacement or a deletion, but not after a write in place.

| Option | Assessment |
|---|---|
| Start over when a file was rewritten | Never ends for a database. Remains as the fallback, for purges and exceeded limits |
| Copy such a file as of a later time | Two files of a database would be of different instants |
| A tree snapshot for each run | 1.4 s of the masters for a million files, a second tree's quota, and write access. It also drops ids and locks |
| A snapshot that only copies before a write | Every rule of `TreeCopier`, garbage collection and the snapshot format would get a second case |
| **A hold: copy a file to a staging file of the session before its first rewrite** | Chosen. Staging files already have a format, a quota and an end |

The instant is a query, and the hold is a mutation, so they cannot coincide. The hold therefore first keeps every rewritten version, and a second mutation narrows it to the instant,
a few milliseconds later.

## State

- **A database at the mirror's host** can disagree with the destination after a kill or a restore, and ties the mirror to a host.
- **Attributes at the destination.** Chosen. `mirror.origin` is published with the file and costs about 80 bytes there. `mirror.state` has a version of each tree, with the
  invariant that a path which has changed in neither since is equal. A kill, a restore of the destination, two concurrent runs and a foreign deletion all only add changed
  paths, so there is no lock and no journal.

Directories have no origin, because the S3 gateway prunes only directories without attributes. A renamed directory is inferred from the majority of its files.

A snapshot inherits the origin, so at first `--delete` took a user's snapshot inside the destination for its own. The origin now has a checksum of the parent's id and the name. One of the
path would not survive a directory rename, and a comparison with the time of the last run cannot tell a killed run from a user.

A failback finds files without an origin at the first site. Their versions come from the counter of which the second site's state holds a value, so a higher one is a change
that was never mirrored. Any restore of the source stops the mirror, also one that has lost nothing, since the masters do not know where their lost history ended.

A model-labelled review found that the version and change time of a file miss one that enters the tree with its directory, so a failback deleted it without a conflict. The move time
of its ancestors now counts too. That would turn the failback's own directory renames into conflicts, so it renames such files one by one, after giving each an origin.

## Appends at the destination

- **Append in place** shows a part of the new bytes, and cannot set the origin in the same step.
- **Publish a concatenation** moves the old file to the trash. A 1 TB log that is mirrored each minute would exhaust any quota within an hour.
- **`AppendStagingFile`.** Chosen: one mutation that extends the file and sets its attributes.

## First figures

These are a diagnosis, not a result: other work kept the load near 110 on 32 cores. `bench/mirroring.py --large-file-mib 128 --small-file-count 5000 --tree-file-counts 30000 300000` on 0083de39, in seconds:

| Case | rackfs | Peer |
|---|---|---|
| Four files of 128 MiB, first `sync` | 0.82, 0.76, 0.78 | `put -r`: 1.18, 0.98, 0.85 |
| 5,000 files of 20 KB, first `sync` | 0.89, 1.43, 1.29 | rclone with 64 transfers: 2.47, 3.00, 2.95 |
| `sync` of 100 changes in 30,000 files | 0.13, 0.23, 0.12 | |
| The same in 300,000 files | 0.12, 0.11, 0.14 | |
| `put -r --update` of 300,000 unchanged files | 0.43, 0.37, 0.42 | `rsync -a`: 1.31, 1.14, 1.19 |

Small files have the least margin. Each costs four handoffs between a blocking thread and a client's loop, and `futex` was 14% of the profile. Coroutines on the loops would remove that.

## Small files

The first copy of 20,000 files of 20 KB was only 1.3 times as fast as rclone on an idle machine. The profile was flat: the source's event loop was three quarters busy, and no function had over a tenth of it.
These are four alternating runs of each option on a busy machine, for diagnosis:

| Option | Seconds |
|---|---|
| One client for each site, 128 threads | 1.90, 2.09, 2.10, 2.56 |
| Four clients for each site, and one wakeup for each read instead of two | 1.78, 1.92, 1.92, 2.37 |
| **The same with 512 threads** | 1.17, 1.32, 1.21, 1.48 |
| The same with two clients for the destination | 1.33, 1.27, 1.23, 1.42 |

I first tried 512 threads on one client, which gained nothing (2.50, 2.13 and 1.91 s against 2.05, 2.20 and 1.74), and then more clients alone. The loop and the latency limited at about the same rate, so only both changes help.
Reading adjacent files in one request would save more, but a token grants one range.

An added client has not seen the source's history, so it cannot notice a restore. It therefore accepts only the exact version of a file, and the first client handles every other case.

## Timings on 32 EPYC cores

Seconds of each round of `bench/mirroring.py`. The guest waited 7 s for its host's CPU with 5930b213, and 92 s with 86ac115e. A run of d53a4a94 waited 238 s, and a timeout of 150 s ended it without figures.

| | 5930b213: 512 MiB, 20,000 small files | 86ac115e: 700 MiB, 30,000 small files |
|---|---|---|
| Large files: `put -r` | 1.239, 1.299, 1.251 | 1.941, 1.947, 4.798 |
| Large files: `sync` | 1.471, 1.540, 2.052 | 2.121, 3.502, 4.545 |
| Small files: rclone | 4.460, 4.426, 4.512 | 6.854, 7.823, 7.345 |
| Small files: `sync` | 3.200, 3.401, 3.768 | 2.424, 2.352, 2.406 |

| 5930b213 | 100,000 files | A million files |
|---|---|---|
| First `sync` | 7.967 | 66.516 |
| Unchanged: `rsync -a` | 0.712, 0.704, 0.615 | 5.601, 5.469, 5.674 |
| Unchanged: `put -r --update` | 0.121, 0.118, 0.112 | 0.715, 0.632, 0.584 |
| 100 changed: `sync` | 0.128, 0.116, 0.136 | 0.109, 0.133, 0.136 |

## Large files

The benchmark behind those rows was unfair. The destination kept each purged copy for `gc.deletion_delay`, so every copy went to 8 GB of untouched memory, and `sync` always ran second. It also favoured
`sync`, because `put` reads a file on tmpfs twice. It now frees each copy, discards a first one, alternates the order, and keeps the local files on a disk. Its figures are not comparable with those above.

In a profile of four files of 700 MiB, both commands have the same busiest client thread: the loop that encrypts and sends, with 1.18 CPU s for `put` and 1.15 for `sync`. The source's loop also takes 1.15 s, in parallel, and
the chunkservers take 17.6 s instead of 15.4. I expected the handoffs between the two clients to matter, but no transfer thread had a tenth of a loop's time.

The profile hid a defect that only slow disks show. The two clients shared 768 MiB for wide transfers, and each planned as if it had them alone. The read-ahead took that memory, and left the writers too little for their chains.
**Simulated** MB/s for 3,000 MiB on 120 reference servers with 10 Gbit/s each way, with a program that copies segments as `sync` does. One file has four segments. `put` has 1,052 to 1,086.

| `memory` of the source; destination | 4 segments | 16 | 32 |
|---|---|---|---|
| 1 GiB each, shared (before) | 573, 551, 807 | 875, 885, 913 | 912 |
| 256 MiB; 1 GiB, so that reads have no wide memory | 876 | 1,064 | 929 |
| 512 MiB; 1 GiB, shared | 923 | | |
| 384; 896 MiB, separate | 977 | | |
| **512; 768 MiB, separate** | 1,029, 1,048, 1,002 | 1,047, 1,016, 1,046 | 948 |

The chosen row has the same total as the first. Twelve segments with one chain each, as in `put`, gave 666 with shared memory and 1,041 without wide reads, in 12 extents instead of 96. That was not built: `put` halves running segments,
and each division would discard a read-ahead. **A mirrored file therefore has the extents of a stream**, about one for 32 MiB.

On real processes with two clusters of 15 servers at 100 Mbit/s, where memory is no limit, and before that change, in seconds:

| | `put -r` | `sync` |
|---|---|---|
| One file of 700 MiB | 20.1, 18.5, 18.7 | 18.0, 17.2, 17.0 |
| Four files of 175 MiB | 15.8, 15.9, 15.2 | 15.7, 15.0, 15.2 |

With the new benchmark on an idle machine (f03f4310, four files of 900 MiB, one run), **`sync` has 86.8% of `put`, and misses 90%**: 2.445, 2.437, 2.490, 2.413 and 2.416 s against 2.053, 2.229, 2.072, 2.199 and 2.114.
The cause of those 0.32 s is not established. On a busy machine, both commands took 0.11 to 0.14 s for four files of 2 MiB, so it is no fixed cost, and no loop of `sync` had over 1.3 CPU s. The likeliest cause is that `sync` has 16 fixed segments,
each in one chunk. They divided 9 to 7 between the two servers of a rack in each of three runs, and no idle worker takes over the rest of a late one. `put` does that, and its own imbalance varied more.
