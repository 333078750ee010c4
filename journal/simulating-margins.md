# Simulating margins

Release 0.4.0 passed 5,020 seeds although its masters removed parity that files needed. A seed failed only on a loss, and the faults stay below what three copies survive.
[`--check-margins`](../docs/design/simulation.md#margins) counts the failures that each chunk survives instead.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How to count | An exact search for the smallest fatal set of servers, racks or zones, compared with an exhaustive one in a unit test | The masters' own count, which is a lower bound and could share their mistakes |
| How to tell a command from a fault | Measure the states before and after it on the same, current disks | Comparing counts over time, where every fault lowers them |
| Faults that the masters may not know | A count must fall both with and without the recent faults | The true disks alone: a disk that was overwritten 16 ms before a commit failed a seed |
| Moves | The surplus replica does not count before its trim | Counting it: each trim from four replicas to three failed |
| How high to count | Up to the promise of the class | Without a limit, a harmless move from five servers to four would fail |
| Hung disks and blocked ports | Rounds of their own, which last until the repair | Only the overlapping faults, which end before the masters must act |

## The unfixed masters

The checks were applied to 918f0438, with seeds 1 to 20 of each variant. A seed ends at its first violation, so the frequent bugs hide the others.

| Variant | Seeds | Violation | Known bug |
|---|---|---|---|
| `parity` | 2, 7, 13 | 3 to 2 servers: a stripe with a vacancy is removed within 3 s of the disks reaching 95% | leads-4, known-1 |
| `parity` | 14 | The same removal after a purge, while a rack is off | Probably leads-4; not traced |
| `cold` | 8 | A member on a hung disk is not rebuilt | stripes-1 |
| `cold` | 17, 19 | Nor is one behind a blocked port | stripes-1, stripes-5 |
| `cold` | 1, 3, 6, 15 | 3 to 2 servers: the cold stripe of a chunk that still has three copies is removed, and it has no other | stripes-6, or a change of class; not traced |
| `cold` | 2, 5, 11, 16, 18, 20 | 3 to 2 servers: after a change to `standard`, the cold stripe goes before a standard one exists | The cause of stripes-6 |

On 2f997883, which had the fixes of rebuilds but not of removals, `cold` seeds 3, 5, 7 and 8 took a cold file from six servers to two (stripes-6, leads-3).

## Finds in the fixed masters

All are from simulation only. A seed replays only on its revision.

| Find | Cause | State |
|---|---|---|
| A chunk never gets parity beside a hung disk | [The confirmation of its seal](bugs/0.4.0-simulator-1-unconfirmed-seal-prevents-parity.md) waited for a trimmed replica | Fixed, 9782206d |
| Moving a member with three copies takes a cold file from six servers to five | Moves and trims ignored its position in the cold stripe | Fixed, f9c2a6d1 |
| A cold replacement does the same | Repair and moves ignore pending stripes, and the commit checked only single copies | Fixed, a55b4e36 and 639d9194 |
| Members behind a blocked port are not rebuilt, and encoding pauses | Copies from the unreachable server were retried without end | Fixed, f1ebf114 and 1198b627 |
| A crowded cold stripe is never spread | Two matchings disagreed, so each survey's move was dropped | Fixed, 1c989d27 |
| Three simultaneous moves put five members of a standard stripe on one server set, in five racks of two with one rack lost | Not found | Seen once, before 426b45ca |

## The last finds

On c8b4bcdd, 5 of the `parity` seeds 3001 to 3200 failed, and 1 of 124 `cold` seeds from 3001 on. No seed lost data of a file.

| Seeds | Violation | Cause |
|---|---|---|
| `parity` 3011, 3025, 3172 | While a rack is off but not dead, a merge or a move takes a chunk from three further servers to two | The spread counts the replicas on silent servers |
| `parity` 3200 | A change of replicas in a standard stripe takes a chunk from three servers to two, without a detectably silent server | Not traced |
| `cold` 3099 | After a rack returns, trims take a cold file from six servers to five | Simultaneous trims of members with three copies each count on the other's surplus replica |
| `parity` 3078 | A vacant member without any replica is held for a backup after its stripe is replaced, so nothing can rebuild it | The hold of a replaced stripe includes that member |

## After the fixes

The fixes are for [silent servers](bugs/0.4.0-simulator-2-changes-count-on-silent-servers.md), [simultaneous trims](bugs/0.4.0-simulator-3-simultaneous-trims.md) and
[the vacant member](bugs/0.4.0-simulator-4-replacement-precedes-a-rebuild.md). Other changes altered all schedules, so the six seeds prove nothing by passing. Each fix has a directed test instead.

| Revision | `parity` | `cold` | Failures |
|---|---|---|---|
| Without the fix of reductions | 0 of 120 | 1 of 41 | A reduction beside a member with a silent replica |
| e8a184f9 | 0 of 120 | 2 of 81 | The harness asked for the cold class while too few servers were left, and treated the refusal as a failure. A resumed encoding job had a share of the rate that rounded to zero, and never ended; that share now has a lower bound |
| With that bound | 0 of 100 | 0 of 40 | |
| c7796f8a, seeds from 20001, without the exemption for destroyed chunks | 0 of 600 | 0 of 250 | |

## Cost

On a busy machine, a seed of `parity` took about 6.5 s of CPU time with the checks and 3 s without, and one of `cold` 13 s with them. The rounds of lasting faults about double the simulated time.
