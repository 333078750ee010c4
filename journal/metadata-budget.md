# Keeping one team from exhausting the masters

**Problem.** Within a quota of 20 GiB and 2,000 files, a concatenation and ten snapshots made all masters abort under a 1 GiB
limit, again at every restart. Twenty-seven nested snapshots of an empty directory filled the namespace, and a purge did not stop
the copying. A loop of `concat` and `rm --purge` outran garbage collection.

## Where to enforce

| Option | Result |
|---|---|
| In the state machine, with the limits in each command | Not built. It is exact, but protects no cluster at feature level 1, and every estimate would become part of the format. Compaction changes a file under a pending snapshot, so a master that has restarted can derive another total |
| On the leader, against the applied state | Not enough: pipelined snapshots double a tree before the first is applied |
| On the leader, with a reservation for each pending command; a copy waits for its team's pending commands | **Chosen.** A team makes one snapshot or concatenation per commit time |

A fixed share is too small for a cluster with one team or too large for several busy ones. A team may instead use half of what the
others leave, as a switch shares its packet buffer, so small teams always have room.

Charging every file for all its extents was the first plan. A week of daily snapshots would then have cost eight times the archive's
metadata, most of it never allocated. Segments are charged once, to the first file's team.

## Garbage, and states that are already too large

Refusing requests while a team has garbage would stop its uploads after every large purge. Instead, a command that stores many extents
frees as many. Copies of a file now share their segment list until one changes, so a log that made 0.1.0 abort replays in little memory.

| Case, on three local masters, one run each | Result |
|---|---|
| Concatenation and ten snapshots, 1 GiB limit | 42 MiB resident |
| Nested snapshots, 2 GiB limit | Refused after 20; another team writes; no growth after the purge |
| Four loops of `concat` and `rm --purge`, 30 s | 76 MiB of growth |

The seeded test of a hostile team also caps the heap of the whole simulation at 32 MiB for each of its three masters. Its six seeds
allocated 29 to 53 MB. With 64 times the budget, both seeds that were tried exceeded the cap.

## Time

The verification time of a file visited all its extents: 0.7 s for 16 million. Paging it would have let older clients take the first
page for the answer, so beyond 8,192 extents it is the oldest pass of any disk. Eight such stats at once delayed another team's creates
by 0.06 s at most, against 0.05 s when idle.

Pages bound one query, but hundreds of them resumed in the same turn after a quorum check. Queries now get 1 ms of each turn, which
teams share by measured time.
