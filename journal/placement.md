# Copysets without stored state

## Problem

The number of distinct replica triples must stay bounded across leader changes and growth, with unequal
racks and disks, at constant cost per chunk.

## Options

1. **Permutations cut into triples.** Exact scatter width, but the table must be logged (400,000 triples at
   12,000 servers) and patched at every membership change, and it ignores capacity. Not built.
2. **Permutations seeded by the membership.** Nothing is stored, but one new disk changes every triple. Not built.
3. **Triples anchored at each disk, with peers from a jump consistent hash (chosen).** Nothing is stored, and a
   new or dead disk changes only the triples that contain it. Rejection by capacity makes a disk's number of
   triples proportional to its size. That number varies randomly, which the choice between samples must correct.

## Measurements

Modelled with `policy_benchmark placement`: the least and most used disk when the cluster is 70% full.

| Copysets compared | 20 racks of 30 | Disks of 1, 2 and 4 units | Racks of 30, 30, 20, 10, 5, 5 |
|---|---|---|---|
| 1 | 50.6% to 90.4% | 46.2% to 94.4% | 48.3% to 100% |
| 2 (chosen) | 69.5% to 70.4% | 69.4% to 70.2% | 69.3% to 71.0% |
| 4 | 69.7% to 70.2% | 69.8% to 70.2% | 69.7% to 70.3% |

The guess was that two choices would be too weak, because a triple's cost mixes three disks. They suffice,
and they limit a new empty disk to about twice its share of writes. The 600 disks used 19,779 copysets; the
bound at scatter width 200 is 19,800. One placement among 12,000 disks took 1.6 to 3 microseconds on a busy
machine.

`repair-scheduling.md` measures the scatter width and the number of substitutes against repair time. `durability.md`
simulates their effect on the probability of loss, and chooses the default width.
