# `recover` asks the chunkservers about an uncommitted suffix

**Problem.** `master-state recover` applied the survivor's whole log. If the cluster had continued without
that master, the log could end with entries that were never chosen. Six simulated scenarios then had an
unreadable file or applied a refused rename.

**Options.**

1. Keep the bytes that such entries could need. This was `UnchosenCommits`. It covered only removed chunks
   without committed bytes, failed those six scenarios, and kept orphans while any master was down.
2. Always truncate to the stored commit index. That corrects the six, but loses the last acknowledged
   commands when all masters stop together, which is the usual case.
3. Decide by the chunkservers' stamps. Chosen. A later ballot proves that the cluster continued, and its
   absence from a server quorum shows that no later leader reached one.

**What the first design missed.**

- A restore has a greater ballot too, but says nothing about the old group, and its stamps overwrite the
  evidence. Discarding would lose acknowledged commands when an operator repeats a recovery from a better
  survivor. Such a server counts as unknown, as does a formatted one.
- A new leader answers before any chunkserver has its stamp. The scenario of the refused rename destroyed
  the other masters at the instant of the refusal, and still failed. The surviving disks then equal those of
  a history in which the rename was acknowledged. Until 0.4.0, the test let two seconds pass.
- Nothing can be asked while the chunkservers are stopped, hence `--uncommitted`.

**Consequences.** Idle masters of every group size store their commit index, at the cost of one log record
after each burst. Truncation can undo a compaction, so its sources stay until every master's *stored* commit
index covers it.

## Refusals wait for the stamp

Without a witness of the new leader, no rule of `recover` can be right, so the leader must withhold an answer. The question was which.

| Option | Result |
|---|---|
| Every failover waits for a server quorum | Not built. Each failover would take about a second longer, and none would end while most chunkservers are down, which `RestartsOfEveryLeaderNeedNoServerQuorum` forbids |
| The client repeats a refused request that had an earlier attempt | The narrowest, but it leaves clients of 0.4.0 unprotected |
| The leader delays refusals in sessions from before its term | Chosen |

A success needs no wait: the survivor's entry then has the effect that the client was told. A refusal outside the log already gives an unknown outcome after an earlier attempt.
The wait also ends once every master has stored the leader's first entry, because no survivor then has another suffix.

**Cost.** After a failover with a master down, such a refusal takes up to a stamp's round trip: two heartbeats and at most a second until the next sync. While most chunkservers are down too, it becomes an unknown outcome until they return or are declared dead.

## The stamp names the proposers

The state already records which process appended each entry. The stamp repeats that for the entries after the lowest stored commit index of the members, so it is empty while all masters run. `recover` keeps the suffix up to the first entry with another proposer.
Naming only the last adopted entry would fail at the second failover. The list is limited to 16 proposers, which keeps the reply to a heartbeat in one packet. A survivor that has missed more still loses its suffix.
