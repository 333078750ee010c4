# Repair exceeds its bound with few chunks (open)

**Found by** the run on [100 machines](../hundred-machines.md), and by a model that tested repair (`repair_with_few_chunks_exceeds_bound.py`).

**Cause.** If a disk is between one and two times as fast as its link, a copy at the link's rate leaves a gap that is too small for another. A server is then a source
or a destination, never both. With about one lost chunk for each server, that costs a third round of copies.

**Attempt.** `policy_benchmark small` now has that cluster. In the model, I limited a task to half of the disk's share, so that each disk has two, unless the task would outlast the backlog.
The figures are the seeds that miss the bound, with the worst ratio in parentheses; the bound is 1.25.

| Variant | 10x10, 307 chunks; of 100 | 10x10, 600 chunks; of 100 | 5x2, 40 chunks; of 20 | 5x2, 300 small chunks; of 20 |
|---|---|---|---|---|
| Unchanged | 98 (1.65) | 38 (1.52) | 4 (1.29) | 1 (1.25) |
| Half of the share | 54 (2.05) | 24 (1.48) | 1 (1.26) | 2 (1.28) |
| The same, judged by the source's own backlog plus half a copy | 44 (2.05) | 27 (1.47) | 6 (1.37) | 0 (1.25) |
| The first, unless the source's link would then outlast the repair | 29 (2.05) | 15 (1.43) | 11 (1.32) | 3 (1.27) |

No variant that I tried met the bound, and each made the worst seed of the first column worse, so none was kept. A task's rate is fixed at its start, so a slow
task that proves to be the last one cannot use the shares that have become free. Raising the rates of running tasks is the untried remedy.

**Test.** The expected failure `repair_with_few_chunks_exceeds_bound`.
