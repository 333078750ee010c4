# Mount: interleaved writes and rewrites in place

All figures are counters of a local cluster with three chunkservers, one or two runs each. "Before" is 4866901, and "after" is the
commit that adds this file. No speed was measured.

## Interleaved writes

`WriteQueue` had one run, which any write at another offset completed with a commit. It now keeps up to 32 runs in disjoint ranges. They
share the former 4 MiB of buffers and the client's write budget.

| Ranges, written in turn in blocks of 128 KiB | Commits per MiB before | After |
|---|---|---|
| 4 of 16 MiB | 8.0 | 0.2 to 0.3 |
| 16 of 16 MiB | | 0.27 |
| 32 of 12 MiB | | 0.45 |
| 40 of 1 MiB | | 7.9: each write evicts a run |

The mount's peak resident memory over the last three rows was 146 MiB.

- Overlap is not the only conflict. `expects_no_data` must fail if another client has shortened the file, which a higher or adjacent run
  could hide by extending it again.
- A failure ends all runs. Otherwise a second run's failure would reach a descriptor that was opened after the first.
- Sorting the writes in a buffer was not built: it needs 1 MiB for each range merely to reach one commit per MiB.

## Rewrites in place

Each rewrite invalidated the reader's stream, and its successor fetched 4 MiB. Streams of a file that has a writer on the mount, or that
has been rewritten, now end after half of the bytes read since the last rewrite. After 16 MiB without one they are unlimited again.

| Workload | Bytes fetched per byte before | After |
|---|---|---|
| 64 MiB, in blocks of 256 KiB | 17.4 | 1.3 |
| `ffmpeg -movflags +faststart`, 3.8 MB and 38 MB | | 1.12 and 1.13 |

Limiting streams only after an observed rewrite gave 2.2 for a file of 8 MiB in blocks of 300,000 bytes, because the first window was
still lost.

Keeping the stream across the mount's own rewrites would fetch each byte once, but was not built: versions come from one global sequence,
so the mount cannot tell from them that no other client has written between its commits. A read still completes the file's pending writes,
so this pattern still costs one commit for each block.
