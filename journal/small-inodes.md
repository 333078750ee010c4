# The memory of a small file

## Problem

A file with one extent and a name of 21 bytes took 322 bytes in 0.3.0, and 532 with the digest and content type of an S3 upload. A billion
of them would need 434 or 644 GB with their chunks, against a budget of 256. The targets were 160 and 220 bytes, and the goals 112 and 160.

Every inode had room for a directory, and its name, its extent and its attributes were three or four further allocations.

## Layout

| Part | Bytes | Change |
|---|---|---|
| Inode | 96 | The name has 29 inline bytes in the padding of the content. A directory's totals are behind a pointer. The segment list is one reference, or a tagged pointer |
| Segment | 32 | Its only extent is inline |
| Hash index | about 15 | Shards have sizes from 1 to 2, so they do not all double at once. With equal shards an entry varies between 10 and 21 bytes |
| Ordered index | about 9 | None |
| Attributes of an S3 object | 64 | Packed, in one shared allocation with the rare fields: detachment, retention, rewrite version |

The snapshot format is unchanged, so masters of 0.3.0 and of this release still compute equal digests at feature level 3.

## Results

Resident memory after a load, as the difference between two sizes of `one_master` with 64 files in a chunk. One run each.

| | Plain | With S3 attributes |
|---|---|---|
| 0.3.0 | 322 | 532 |
| The layout alone (10.2 and 20.5 million files) | 159 | 225 |
| With the [parallel load](parallel-load.md) and unequal shards (12.8 and 25.6; 6.4 and 12.8 million) | 157 | 226 |

**That missed the S3 target by 6 bytes, and both goals.** I had calculated 153 and 217. I did not profile the difference; jemalloc's
metadata for slabs of 4 KiB is a likely part. A state that has grown by commands has emptier B-tree nodes than a loaded one, and was not measured.

## Attributes in 48 bytes

The excess over my calculation was not free pages: `dirty_decay_ms:0` gave 226.1 bytes, and one arena 225.4. Slabs of 15 pages gave 221.7, so jemalloc's metadata
is about 4 bytes. The packed attributes had 51 bytes and a header of 6, which the allocator rounds up to 64. A known key now implies the tags and lengths (6 bytes less),
and a Base64 checksum is stored decoded (3 less). That is exactly 48 for a CRC-32, a size below 10 MB and a default content type, and gave 206 bytes a file.
Other objects lose as many bytes, but may stay in their size class. Plain files measured 158.8 and 163.0 between 1.9 and 8.3 million files, and 157.9 between
3.2 and 12.8 million, each with about 1.3 for its chunk.

## Options that were calculated, not built

| Option | Why not |
|---|---|
| An inode of 64 bytes with the name in a shared block | Equal at 21 bytes, and 32 better for names above 29. It needs tags in three fields, one more cache miss for each lookup, and an allocation for each loaded file |
| The first extent in the inode | Saves about 12 bytes. Segment slots are part of the snapshot, so it needs a format change |
| A hash index without stored hashes | Saves 6 bytes, which would meet the S3 target. The growth of a shard then reads all its inodes |
| Interning attribute values at run time | Also covers other content types, but needs a table that snapshot threads share. With the fixed dictionary, another type adds up to its length |
| A general compressor for attributes | Hexadecimal digests are most of the bytes, and 150 bytes cannot pay for a code table |

## Capturing a snapshot

A capture copied one pointer for each page of 32 elements: 500 MB on the event loop for a billion files, by calculation. The page table now has two
levels, and a capture copies one pointer for 512 pages.
