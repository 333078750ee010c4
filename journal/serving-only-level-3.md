# No service below feature level 3

## Problem

Release 0.3.0 served clusters of levels 1 and 2. Their logs lack the conditions that exact answers need, so the leader and the clients emulated
them outside the log. Eleven known issues were the gaps of those emulations, and each further guard had left another.

## Decision

A master below level 3 replays, elects, registers servers, reports its status and handles restores. The leader raises the level itself, also while
frozen. The old apply rules and snapshot readers remain for replay, and the emulations are deleted. The cost is an outage for an upgrade from 0.1.0
or 0.2.0, or a detour through 0.3.0.

The first version still answered queries between the reports of a server quorum and their confirmation, a state that precedes the migration.
Only a frozen cluster now answers them below level 3, so that an operator can inspect a restore.

## A master that is down

Levels 1 and 2 free the source of a compaction at once. A recovery from a master that missed the compaction needs that source.

| Option | Result |
|---|---|
| Raise only when every master has stored the last compaction | Built first. A new leader knows nothing about a dead master, and a snapshot does not say when the last compaction was, so one dead master stopped all service until an operator intervened |
| Raise, and keep the sources that the leader remembers | Not built. The format of level 3 cannot store them, so a restart from a snapshot forgets them |
| Raise, and below level 4 delete no freed chunk with an id of levels 1 or 2 until every master has stored its removal | Chosen. It needs no state, because the id shows the level. The raise to level 4 refuses while a master is silent or behind |

The chosen rule also delays the deletion of old chunks that were purged, while a master is down. The kept replicas are not repaired.

## Clients of earlier releases

A client of 0.1.0 or 0.2.0 continues a write across a restore and reports success for a file with a gap. No release before 0.4.0 sends its version, so
masters cannot tell those clients from 0.3.0. A client now sends its level in the frame's team field, which servers had ignored for clients. That needs
no round trip and no new frame version. Masters refuse clients without a level from level 4 on, and at level 3 after a restore.

A refusal only for a while after a restore would spare clusters that were restored long ago, but a writer that waits for its input can outlast any period.
Level 3 also cannot record which release accepted a restore. So any restore counts, and such a cluster upgrades its clients first.

Clients that only read may be connected to followers alone, so `raise-feature-level 4` collects the connections of all masters.

In the other direction, masters of 0.3.0 at level 2 drop the attributes of a new directory without an error. New masters state their level when a
session opens. If that field is absent, the client spends one query to learn the level, and refuses every mutation below level 3.

## Last-Modified of level 1

Level 1 records no change time. Queries derive one from the replaced file in the trash, so it decreased when the trash dropped that file. Storing all
such times in the command that raises the level would scan the whole trash in one step of the event loop. Instead, level 4 stores the time when an entry
leaves the trash, for one path lookup each. Level 3 is frozen and cannot do so.
