# What a mirror needs from the masters

Problem: `rclone sync` between two gateways copied an unchanged snapshot in full. A mirror must recognize unchanged content, send only appended bytes, and
find 100 changes among a million files in 5 s. An inode of a small file should later fit in 160 bytes, and 8 bytes cost 8 GB at a billion files.

The first two decisions are built. The others are a design, and their figures are estimates.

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

The table is chosen, because it costs an inode nothing and can replace `DirectoryHistory` and `ListMovedFiles`. Level 4 needs:

1. `FileTree` appends (sequence, file id, parent id, name) for each link, unlink and change. Repeated writes to a file keep one record. Records are bounded and charged by team,
   so one team cannot evict those of another. `TreeCopier` bypasses `FileTree`, so a linked directory stands for everything below it.
2. A cursor of cluster id, restore epoch and sequence. After a restore, a cursor beyond the restored state is an error. An evicted cursor asks for a full comparison.
3. One instant. Reading records until none is new never ends in a busy tree. A pass instead holds a snapshot that only copies before a write, and queries
   return its preserved inode, or else the live one, with the live id and retention lock. It ends with the session, and its creation is one command.

The destination keeps the cursor, and for each file the source's id and versions and its own version. A file with another version of its own was changed by someone else.
