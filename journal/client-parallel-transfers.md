# Parallel transfers of one file with bounded memory

## Problem

One chain, or one chunkserver, limits a transfer. With 256 MiB chunks and a window of about 100 MiB, a sequential source
cannot fill several chunks at once unless it is striped, and stripes multiply extents.

## Writes

| Option | Extents of a 2 GiB file, 256 MiB chunks | Use |
|---|---|---|
| Stripes of at least 32 MiB over three chunks, only while a chain has a backlog | 56 (measured, from a pipe) | Pipes and `FileWriter` |
| Four writers at different offsets of a staging file | 8 (measured) | Regular files |
| Buffer whole chunks | 8 | Not built: 768 MiB for three chains |

The second option also gives resumption for free: the holes of the staging file are what remains. A frame is never split at
the end of a chunk. A chunk that cannot take the next frame is sealed short, which keeps frames whole with 1 MiB chunks.

## Reads

At first a stream stayed on one replica for each chunk. It read about half as fast with 256 MiB chunks as with 1 MiB chunks
(699, 717 and 817 against 1,446, 1,416 and 1,397 MB/s), which suggested one server as the limit. Now a stream with a
backlog moves to another replica every 16 MiB, and its read-ahead is 48 MiB instead of 32. Alternating runs of
`client_benchmark CONFIG 1GiB`:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One replica for each chunk, MB/s | 1,548 | 1,558 | 1,844 |
| Runs of 16 MiB, MB/s | 1,636 | 1,848 | 1,919 |

The gain is 4 to 19%, far less than the first comparison suggested, so most of that gap was probably noise. All runs used a
local cluster on tmpfs without TLS, on 32 cores with a load average of 45 to 85 from other work. They show direction, not
capacity. In the same runs, writes reached 760 to 999 MB/s at 0.54 to 0.66 CPU s/GiB, reads cost 0.39 to 0.46 CPU s/GiB
including a comparison of every byte, and the process peaked at 126 MiB, of which 64 MiB is the benchmark's data.

## Resuming a download

A checkpoint file would need a sync of the data before each update, and would trust bytes that nobody verified again.
Comparing the partial file with the CRC32C that the cluster computes for each 32 MiB needs no sync and no second file, and
also catches local damage. It costs one local read of the part that is kept.

Four threads that wrote one ext4 file used 4.5 s of system time for 500 MiB, probably spinning on the inode lock. They now
take a mutex first. The effect of that change was not measured by itself.
