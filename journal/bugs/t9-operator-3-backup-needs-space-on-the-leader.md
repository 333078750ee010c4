# No backup succeeded while the leader had no space for a snapshot

**Found by** a model that tested the operator's tools (`backup_fails_if_leader_lacks_space.py`).

**How it showed.** Each `master-state backup` ended with "snapshot is not ready", although four followers had space.

**Cause.** The backup asked only the leader, which keeps leading while its log writes succeed.

**Fix.** Once the leader's snapshot has not advanced for a quarter of the timeout, the backup also asks the other masters of its configuration. It accepts
their snapshot only if it reaches the read index under the same ballot, since a master of another history can have other commands at that index.

**Cost.** In that case each follower writes a snapshot, and a silent one delays the command by 5 s for each attempt.

**Test.** `ExportUsesAFollowerIfTheLeaderLacksSpace` failed before the fix.

**Gaps of the first fix,** found by a model that tested it. The read index kept its first ballot, so no snapshot matched after an election, which any restart of a
follower causes. It is now taken again for each ballot (`ExportOutlastsTheRestartOfAFollower`). An error of the output file during a follower's download was
discarded, and now ends the command (`ExportReportsAFullOutputDisk`).

**Open.** `status` does not name that leader; only its log has `snapshot failed`.
`test_status_names_a_leader_without_space_for_a_snapshot` is an expected failure.

**Attempt, not kept.** A new field of the status carried the leader's `SnapshotManager::has_operation_failed_`, with a warning in `status`.
The test still failed, because it was flawed: the leader stored the snapshot 0.5 s after the failure, before `status` ran.
With the disk filled a second time and another backup, the snapshots keep failing; that variant passed with the change and failed without it, in one run each.
The change extends the protocol and had no further tests. The test now fills the disk again too.
