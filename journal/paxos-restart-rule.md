# Elections adopt a whole log, and a restart is an election

**Problem.** A restarted master may have an old disk, so it must recover through a new ballot. That
must cost milliseconds, also in a crash loop, and must stay safe during a membership change.

**Options for the log.** Only the second was built.

1. A ballot per slot. A new leader merges the replies slot by slot and rewrites every open slot. The
   merge can revive a stale membership entry behind newer ones.
2. Accepting an entry accepts its prefix. The highest-ballot value of each slot is then in the most
   recent log, which the candidate adopts. A new ballot costs one entry, and the leader keeps its
   pending proposals.

**Additions to the starting design**, all found by reasoning:

- "Answered the first Prepare in this boot" is not enough: a delayed Prepare of an election that
  preceded the boot would recover the master. The Prepare names the boot id that the candidate knew
  before it chose the ballot.
- Four empty disks would be "any four". A master stores that it was empty or damaged, a quorum needs
  three others, and a new group needs every member. The second Prepare of a new group clears that
  mark, so a power cut during creation cannot leave a group that waits forever.
- Changing one member at a time is unsafe here: three of five and four of six can share only the
  old disk. Membership changes use joint consensus.
- A restore epoch inside the ballot separates a restored group from the old one with no other state.

**Simulated**, 200 seeds, 1 ms syncs, default settings: the longest commit around a follower's restart
is 4.0 ms at the median and 4.8 ms at worst. The first commit after a power cut of the leader takes
0.66 to 0.91 s, 0.76 s at the median.

## Model checking

The first model did not finish: 10 million states after a minute. Dropping steps that only disable
others made it exhaustive. The reductions are argued in the model's comments, not proved.

| Ballots, slots, rollbacks | States | Time | Result |
|---|---|---|---|
| 2, 3, 2 | 3.9 million | 25 s | safe; in `check.sh` |
| 3, 2, 1, second Prepares merged | 5.4 million | 32 s | safe; in `check.sh` |
| 3, 2, 1, before the last two reductions | 16.8 million | 90 s | safe |
| 3, 2, 2, merged | 13.4 million | 92 s | safe |
| 3, 3, 1, merged | over 41 million | stopped at 400 s | no violation, **not exhaustive** |

## Planted bugs

The random test passed 13,500 seeds, the last 1,500 of them with 1 MiB commands, and found no bug. To
learn what that is worth, each bug below ran against seeds 1 to 200, in four ranges of 50.

| Bug | Ranges that failed | Caught by a directed test |
|---|---|---|
| No sync; no adoption of the recent log | 4; 4 | yes |
| Read without a quorum check | 4 | only after one was added |
| Read before the ballot's first commit | 4 | no |
| Any three masters; acknowledgement before sync | 3; 3 | yes |
| Failed sync ignored | 2 | only after the test was fixed |
| Unrecovered acknowledgements count; damage ignored | 1; 1 | yes |
| No joint quorum | 1, and 0 in a second run | only after one was added |
| Single Prepare | 0 | only after the script was fixed |
| Stale Prepare recovers; commit by replica count; no directory sync | 0 | yes |

Random faults rarely hit the election races. The scripts and the model have to cover them.
