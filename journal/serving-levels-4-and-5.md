# Feature level 5, and the end of service at level 3

## Problem

Several fixes change what the log computes, and level 4 is frozen. A release serves its own level and the one before it, so level 5 ends the service at level 3.

## Decision

The [migration](serving-only-level-3.md) now raises to level 4. That needs an outage for an upgrade from 0.3.0, or a detour through 0.4.0. It deletes what only a served level 3 needed:
the search for connected clients that level 4 locks out and its option, the requests that carried stamps to chunkservers of 0.3.0, the client's probe of masters that state no level, and the
download of a snapshot's lineage from masters that could not check a backup. Level 5 locks out no client of 0.4.0.

## What the migration could have carried over

| Bug of level 3 | Result |
|---|---|
| K2, a suspended `put` of 0.1.0 overwrites a file | Ended: no client without a level is served |
| N25, `Last-Modified` decreases; N27, a failed truncation or a retried batch | Ended: no change is applied below level 4 |
| N74, the raise misses idle clients | Ended: the upgrade from 0.3.0 stops all servers and names the clients as a step, and the raise to level 5 locks out none |
| N122, a backup of the frozen cluster hides a later one | It would have been carried over, because a state freezes before it is migrated. [Fixed](bugs/0.4.0-N122-frozen-backup-after-a-migration.md) |
| N122, a rollback is missed after a log compaction | The entries after the migration record their leader. A rollback to a state before the migration still lacks that record |
| N12, chunks of levels 1 and 2 that are kept for a master that is down are not repaired | Open at level 4. The old raise to level 4 waited for every master, and the migration must not. So the rule that keeps those chunks now lasts until level 5, whose raise does wait |

Dropping that rule at the migration would have been simpler, but then `recover` from a master that was down since a compaction of 0.2.0 would lose files without any disk failure.
