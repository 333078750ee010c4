# The scatter width, and the growth of copysets

## Problem

A narrow scatter makes simultaneous failures less likely to destroy a chunk, and repair slower. The default of 200
came from a calculation for a new cluster. What years of repair do to the number of copysets was unknown.
All numbers here are simulated; `docs/scale.md` has the assumptions and the comparison of widths.

## Method

Counting losses would take thousands of simulated years, at about 15 CPU seconds each. The model instead draws trial
power cuts against the current layout, 64 at once as bit masks, and integrates the risk of last replicas. Two checks: the
trials agree with the closed formula (a test), and the rack repair at width 200 took 82 ± 6 minutes with samples of 4 GB,
against 85 with real chunk sizes and the dead timeout in `policy_benchmark`.

## Wrong guesses

- **Repair windows would produce an optimal width.** They do not. The risk from last replicas was 0.15% a year at
  widths 20, 60 and 200, although repair times differ ninefold. It is rot in the copysets that a power cut reduces to
  one replica, and the amount of that data does not depend on the width.
- **Three substitutes bound the copysets.** They bound one repair. Each part was divided in three again at the next
  failure, and the rebalancer moved single chunks, each of which made a new copyset.

## Limiting the growth

One history each, with the same seed. "Before" is the commit "Simulate years of failures with the real placement and
repair policies".

| Width 60, 120,000 copysets when new | Before | After |
|---|---|---|
| Copysets after 5 years | 581,000 | 298,000 |
| Loss for each power cut, fifth year | 38% | 23% |
| Copysets after 10 years without new data | 1,251,000 | 268,000 |
| Mean disk repair | 147 min | 156 min |
| Mean rack repair | 213 min | 222 min |

At width 200, the copysets after five years fell from 1,621,000 to 958,000, and the rack repair rose from 82 to 92 minutes.
There are two changes. They were separated only in small tests:

1. **A small copyset is not divided.** A group of waiting chunks may use one substitute for each started third of the
   usual size of a copyset. Without this change alone, 400 servers reached 10.5 times their initial count after 8 years
   with 15% failures a year. With it they reached 3.7, peaked at 3.9 in year 15, and had 3.5 in year 40. It costs some
   freedom: the modelled rack repair of a new cluster at width 200 rose from 4,827 s to 4,935 s, which is 1.257 times the
   minimum and just misses the bound of 1.25. At width 60 the ratio is 1.11.
2. **The rebalancer moves whole copysets.** Filling an empty rack of a simulated ten-server cluster took 32 copysets to
   69 before, and now to at most 36.

Options that were not built:

- **One substitute.** No growth from repair, but four times the minimal repair time (`repair-scheduling.md`).
- **Keep a small group on the destination of its first task.** It balances better than always taking the first
  substitute, but a group can empty and be recreated while the walk of the failed disk is still running, and a new leader
  forgets the choice. One stray chunk counts as much as a whole copyset.
- **A replacement disk inherits the hash position of the failed one, and chunks move back to it.** That would restore
  the original copysets and remove the remaining growth from new data. It needs a replicated table of positions and copies
  each lost replica twice. It is the next step.

## The default

| Option | Verdict |
|---|---|
| 20 | Least loss (6.8% a year), but disks fill to between 44% and 77%, and a rack repair takes 11 hours |
| 60 everywhere | Slows the repair of small clusters, whose few copysets carry little risk anyway |
| 200 everywhere | 38% a year at 12,000 servers |
| About 120,000 copysets, within widths 60 to 200 (chosen) | 17% a year; clusters of up to 3,600 disks keep width 200 |

The price is a rack repair of 215 instead of 92 minutes, against 40 for an even spread over the uplinks. Widths between
20 and 60 were not simulated.
