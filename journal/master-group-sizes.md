# Four masters in four racks, six in three, and three wait

**Problem.** Two restarted masters of three elected a leader. If one had an old disk and the other had
missed a commit, that commit was lost without a freeze. A replaced member and one old disk could do
the same to a group that had long since grown.

**Cause.** One vote can come from an old disk, so a restart quorum must share two masters with every
majority. It must also exist without the largest rack. With r masters in that rack, both hold from
2r + 2 masters on.

**Options.** Simulated: one rack misses a commit, all power fails, one rack stays down, and one of the
remaining disks is old. The counts are over all choices of these racks and this disk.

| Masters in racks | Commit kept | Commit lost | No leader |
|---|---|---|---|
| 3 in 3, old rule | 12 | 6 | 0 |
| 3 in 3, extra vote | 0 | 0 | 18, and kept once the rack returns |
| 5 in 3 | 12 | 0 | 18 |
| 5 in 4 | 48 | 0 | 12 |
| **4 in 4** | 48 | 0 | 0 |
| **6 in 3** | 36 | 0 | 0 |

A witness on a chunkserver was not built: it would sync every commit, which makes it a master.

**Decision.** Every group of more than one needs the extra vote. Groups may be even and may share racks,
unless one rack would hold a majority. `init` and `status` warn below 2r + 2.

**Cost.** One or three more processes. Three masters no longer restart without a rack.

**Removed.** Growth used to need all members, because an absent one and an old disk were a quorum of
three. They no longer are, so a group that has lost a member can grow.

## Clocks

`CombineClocks` needed no change. An even group gets its two middle clocks as bounds, and both are
correct if only a minority is wrong. Collapsing them to one median was rejected: the bounds now contain
the true time even if half of the clocks are wrong.

## Model checking

Each search is exhaustive and safe, and each of the three weakened rules fails at every size.

| Masters | States: 2 ballots, 3 slots, 2 rollbacks | States: 3 ballots, 2 slots, 1 rollback |
|---|---|---|
| 3 | 103,771 | 101,545 |
| 4 | 722,714 | 501,555 |
| 5 | 3,857,178 | 5,423,261 |
| 6 | 14,771,240 | 18,611,543 |

Both searches for six exceeded 1 GiB at first, so they run only with `check.sh --full`. The default has two
slots for six masters, with 814,164 states.
