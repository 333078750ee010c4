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

## The contradictions of the manual of 0.4.0

A model that did not write the code listed these as X1 to X37. A model that did judged them for 0.5.0, by reading.

| Ids | Subject | State in 0.5.0 |
|---|---|---|
| X1, X5, X7, X34 | The repair cap and bound, slow peers, equal shares, pauses beside a silent rack | Partly fixed. **The rest are open bugs,** which the README lists |
| X2, X3, X23 | Wrong answers of a stopped mount, and the completeness of the known issues | **Open bugs,** which the README and the guarantees now name |
| X8 | Safety and clocks | Backups and undeletions are ordered by the log. The trash, locks, tokens and restore epochs still use dates |
| X9, X37 | The conditions of the headline figures | The main job also runs with committed stripes. The page says that scrubbing is postponed, and that Ceph's loads are upper bounds |
| X10, X21, X24 to X27, X33, X35 | Figures and sentences that disagreed | Corrected |
| X28, X29 | Five masters in three zones; the example topology | `init` refuses the first, and the example has three equal zones |
| X30, X32 | `fsck --deep` and parity; the removal of copies | The first is fixed, and the second sentence is gone |
| X31 | A stripe without margin | **Remains:** `status` calls its absent chunks unavailable, which is true of reads, and `fsck` recoverable, which is true of the rebuild |
| X36 | What a `--no-purge` key leaves in the trash | Level 5 also records its renames and the properties of directories. One case is a known issue |
