# Many streams on a spinning disk

## Problem

With 8 ms seeks and 150 MB/s, 1 MiB takes 7 ms, so a disk that seeks for each frame keeps 47% of its rate. The goal is 70%
with 50 streams, which needs 2.7 MiB per seek.

`spinning_disk_benchmark STREAMS SEED` runs the production code on simulated disks. The model is pessimistic: no elevator,
and every sync is a seek. Files have 64 MiB, and the times include connecting. All figures are **simulated**, with seed 1,
as a percentage of the sequential rate.

## Options

| Design | Write, 10 streams | Write, 50 | Read, 10 | Read, 50 |
|---|---|---|---|---|
| 1 MiB requests | 40 | 34 | 54 | 47 |
| 4 MiB reads once the read-ahead is 8 MiB (chosen) | 40 | 34 | 70 | 68 |
| That, and write batches of 16 MiB instead of 4 | 40 | 34 | 71 | 68 |
| Those, and `chunkserver.memory_limit` of 2 GiB | 47 | 56 | 59 | 66 |
| 4 MiB reads, and no sync while records wait, up to 8 MiB | 42 | 35 | 69 | 68 |
| 4 MiB reads, 16 MiB batches, a write window of at least 8 MiB | 43 | 32 | 69 | 68 |
| 4 MiB frames for all reads and writes | 59 | 23 | 78 | 77 |

The chosen design gives 68% for reads and 34 to 35% for writes with seeds 1, 2 and 3. Short reads keep 1 MiB pieces, which
hedge and fail over sooner; the first 8 MiB or so of each file explain the gap to 77%.

At first every long stream used 4 MiB pieces. One real stream from tmpfs then fell from 4,543, 4,161 and 3,744 MB/s to 2,791,
2,828 and 2,729 in alternating runs on a shared machine, so only streams below 200 MB/s use them.

**At this point writes missed the goal by half.** A write and its sync are two seeks, so 70% needs 5.3 MiB from each stream at a time, or
265 MiB for 50. The default limit admits 96 MiB, and only more memory helped. Larger frames and windows made 50 streams
worse, probably because a server further down the chain refuses frames that its predecessors have accepted.

## Pacing the write streams

The disk model is unchanged. The data that does not fit into the server must wait in the clients, and a few streams at a
time must get the memory. Three ways to arrange that were considered on paper and not built:

- **One log per disk** makes writes sequential, but stores each file in interleaved 1 MiB pieces, so reads fall to 47%.
  Rewriting the log into replica files triples the I/O.
- **Refusing all but a few streams** makes the others resend their windows, which would fill a 1 Gbit/s link.
- **Delaying acknowledgements** delays commits, and looks like a stall to the client.

Instead the reply tells a stream how long to pause before a burst of 8 MiB (`StreamPacer`). A burst and its sync take
56 + 16 ms, which is 78%. Each row adds to the previous one, with 50 streams, seed 1 and one team unless stated.

| Step | Write, % | Read, % |
|---|---|---|
| Before | 34 | 68 |
| Pauses from the measured rate, at most 5 s; `IoScheduler` keeps adjacent reads together | 41 | 70 |
| A rate of at least 70% of `disk.bandwidth`; a queue target of a quarter of the memory, not half; pauses up to 8 s | 56 | 70 |
| 8 MiB of bulk I/O in flight instead of 16 | 61 | |
| A write waits for the rest of its burst (`has_more_frames`) | 63 | |
| A rate of at least 77% | 64 | |
| A refused writer asks for its pause (`ScheduleBurst`) | 62 to 64 | |
| That call is exempt from admission control; seeds 1, 2, 3 | 70, 69, 66 | 70, 71, 71 |
| The teams' fair queue is added; 1, 10 and 50 teams | 66, 52, 40 | 71, 68, 66 |
| The frames of a started burst bypass the fair queue; 10 and 50 teams (dropped) | 55 and 58, order not recorded | 67 to 68 |
| The fair queue's window grows while bursts are scheduled (chosen); 1, 10 and 50 teams | 66, 70, 70 | 70, 69, 69 |

The last row also has a schedule that lets a team overtake only teams with four times as many bursts, and writers that open no
further chain while paced. Their separate gains were not measured. With seeds 2 and 3 and one team, writes keep 70% and 68%.
With 10 streams, an earlier build kept 61% for writes and 76% for reads, against 40% and 70% before.

What failed, and my wrong guesses:

- I expected the measured rate to converge. Unpaced streams held it at 35%, which stretched the schedule until streams fell
  off its end and stayed unpaced.
- I counted only the disk queue. A frame holds request memory until the whole chain has synced it, which is about twice as long.
- `ScheduleBurst` gained nothing at first, because a full server refused that call too.
- Bursts of 12 and 16 MiB gave 57 to 60%, although they amortize seeks better. The likely cause is that fewer fit into the memory.
- One chain per writer gave 67% where three gave 62%. Opening the second chain only after the first acknowledgement would
  keep a fast source from striping its first 96 MiB, and was dropped.

**What limits it.** In a trace of the 64% build, the disk ran at about 73% between the 10th and 28th seconds, at 40% in the first
five, in which all streams send at once, and at 38% in the last three. Files of 64 MiB weight these phases heavily; longer files
were not run. Reads are bounded by their 4 MiB pieces (78%) and the 1 MiB pieces at the start of each file.

**Cost.** A paced stream makes no progress for seconds at a time. Fifty streams cannot share such a disk at 70% with rounds
below 2.6 s. Writes with less than 8 MiB pending are never paused, and transfers up to 256 KiB now overtake bulk transfers.
