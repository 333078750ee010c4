# Queries on several cores, and `fsck`

## Batches

Five masters peaked at 623,000 batched operations/s on an idle 32-core machine, with saturated loops. The target is 750,000.

| Option | Assessment |
|---|---|
| Threads that own connections, under a shared lock | Not built. Liveness, credits and admission would all need locks, and the simulator would not run that code |
| The loop divides one batch among four threads, and waits | The state cannot change meanwhile, so nothing is locked, and the fair turns of teams remain. It does nothing for single queries, and a preempted thread delays the loop |

A batch has at most 128 queries, and a slice at least 32. The gain had not been measured when this was built (d1417c3b), and **the threads were removed** once it was. Both variants of f03f4310 ran
alternately on one state of 2.1 million files, with five masters on an idle 32-core machine:

| | Peak operations/s | `fsck`, files/s |
|---|---|---|
| Four threads | 553,853, 557,318, 539,212 | 720,314, 827,368, 770,009 |
| The loop alone | 608,325, 642,304, 633,427 | 796,317, 788,865, 716,047 |

On a busy machine with three masters, in three alternating runs, the threads lowered the loops' CPU time from 7.1 to 6.6 µs an operation, and added 2.5 µs in other threads. The loop's wait for them is in neither figure.
A slice of 0.1 ms probably does not repay the wakeups and the cache misses on another core. The target of 750,000 is missed, with the busiest loop at 98%; threads that own connections remain the option.

## Single operations

The closed loop reached 148,000 operations/s. On a busy machine the generator took 53 µs for each, which would saturate its eight threads at that rate. The scenario
`unbatched` therefore runs 16 processes.

## `fsck`

A lookup for each file gave 13,000 files/s. A list of the degraded chunks from the leader was not built: it has no file names, and neither a team's view nor
its totals. A listing now marks the intact files, and only the others need a lookup. With eight directories listed ahead, three masters on a busy machine
checked 2.1 million files of two chunks at 602,000 files/s in one run. The generated stripes have consecutive chunks, so a page examines few. Files in
unrelated stripes will be slower.

With 3,000 teams that each have one subdirectory, the idle machine gave only 290,000 files/s: the teams' directories were listed ahead, but each subdirectory cost a round trip. The walk now also requests the
first subdirectory of each page that has arrived early. The idle machine then gave the figures in the table above.
