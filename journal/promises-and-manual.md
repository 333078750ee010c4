# Where the manual narrows a promise

A model that tested the operator's tools listed the passages that narrow a promise but had no known issue in the README. Another model judged each.
Six bugs were reproduced; one that is still open has a row and an expected failure. The other verdicts come from reading.

| Passage | Verdict |
|---|---|
| After a restore, a dead server is not safe to remove while a chunk is lost | No bug. It may hold the last replica, and the refusal names the remedy |
| The copy of a hung disk is used only after twice `liveness.dead_timeout` | No bug. The chunks return, and a hung original cannot be told from a slow one sooner |
| `rebalance` also pauses the verification of surplus replicas | No bug. It defines that kind of work |
| After a freeze without a restore, only the latest backup can be replaced | No bug. An older file may hold state that the masters lack, and the command says so |
| A backup fails if a later one finishes first | No bug. The error is true, and the later backup is valid |
| Compacted chunks are kept for a stopped master for at most `trash.lifetime` | [Fixed](bugs/member-holds-expire.md) |
| `status` does not count a lost chunk that is kept for a backup | [Fixed](bugs/lost-chunk-of-a-backup-is-not-reported.md) |
| Seed on a host with a correct clock | No bug now. A wrong order of restores is [refused](bugs/t7-operator-2-override-keeps-lower-epoch.md) |
| Only a running server with the bytes of a later backup is refused by `drain` | [Fixed](bugs/dead-server-with-later-backup-is-removed.md) |
| A later backup can be restored only if no server is older than 0.3.0 | [Fixed for running servers](bugs/old-chunkservers-truncate-later-bytes.md), and **open** for one that returns after the acceptance |
| Masters serve no client after their start until they have heard a chunkserver | No bug. A failover is not affected, and the wait keeps superseded masters from answering |
| A restore under a slow clock needs `--override-later-restore` | Obsolete. `--min-restore-epoch` has replaced that option |
| A chunk that grew after the restored state can stay on the disks | [Fixed](bugs/grown-chunk-is-never-freed.md) |
| A restore can lower the feature level | No bug: the level is part of the restored state. `docs/formats.md` said "never lowered", and is corrected |
| Expired trash entries return without data and make `wait-healthy` fail | No bug. A restore cannot recover purged data, and the [report is true](bugs/restored-expired-trash.md) |
| At least 64 descriptors are reserved | No bug. It is a documented limit that matters only below 1,024 descriptors |
| Under a leader of 0.1.0, `status` assures nothing | No bug. It does not overstate |
| The audit log omits frequent refusals and attributes, and can use the process log | No bug. Each request that takes effect is recorded, and metrics count the other cases |
| `audit` cannot check the length of an open replica | Only the masters know that length. The exit status claimed it, which is [fixed](bugs/audit-accepts-truncated-open-replica.md) |
| `audit` reports an interrupted append as damage | No bug. The disk alone cannot distinguish them, and the report errs on the safe side |
| With masters before 0.3.0, `fsck` fails if the path changes | No bug. They cannot list the moves, and the error says so |
| A team can find out whether another team's name exists | No bug. It reaches no file, and a grant must name its team |
| A sector with foreign content in the last record of a majority stops the cluster | No bug. The disk is outside the fault model, and that record could have been acknowledged |
