# Three masters lost commits silently, and one then answered from the lost history

**Found by** the design, which named the limit (K4), and a model that reproduced it (`known_k4_three_masters_lose_commit.py`).

**How it showed.** One master was down, the other two lost power, and one of these returned with an old disk or with zeros in its last
record. An acknowledged rename vanished without a freeze. The old leader then never caught up, and answered queries from its own state.

**Cause.** A zeroed record equals an append that never reached the disk. A conflict below the commit index was refused, but not reported,
and a read compared only log indexes.

**Fix.** In a group of at most three, each record is also written to one of two copy files, in parallel, and the loader restores missing
last records from them. A master that finds the leader's log in conflict with its chosen entries answers no read, fetches no snapshot over
its state, and reports the conflict, upon which the leader freezes the cluster. `accept-restore` is refused while that master runs, since
`recover` on it keeps the changes. An idle master stores its commit index, without which the last commit leaves no evidence. A read also
requires that the local chosen entries match the leader's.

**Rejected and wrong guesses.** A marker beside the record, under the same sync, can outlive the record in a power cut, and all masters
would then call themselves damaged. Filling the unused space with checksummed sectors needs a new format and an extra sync whenever a file
grows. Neither was built.

The first version forgot the conflict at the next ballot. A model that reviewed it (`frozen_cluster_overwrites_lost_commits.py`) took two
backups of the frozen cluster and restarted the leader, whose log then began after the conflict, and the master fetched a snapshot over
its commits. The conflict is now part of each log record until a leader's log matches; see `LostCommitsOutlastSnapshotsAndRestarts`.
The same model zeroed more records than have copies (`zeroed_log_tail_counts_as_intact.py`), and the master started as intact. A copy of a
later record now counts as proof of damage; see `ZeroedRecordsBeforeTheCopiesCountAsDamage`.

**What remains.** Let A and B commit an entry while C is down, and let B return with its earlier disk while A is down. The disks of B and C
then equal those of a run in which the entry was never proposed, and in that run they must elect a leader, because three masters promise to
start without one rack. So no protocol can refuse. The loss stays undetected if A never returns, if A lost power within five ticks (250 ms)
of the only lost commit, or if the new leader has meanwhile compacted its log beyond A's commit index. Five masters have none of this.

**Cost.** A group of at most three writes and syncs each record twice, and once more after each burst. In three 1 s runs of
`paxos_benchmark` on a heavily loaded machine, the median commit took 0.43 to 0.72 ms with three masters and copies, and 0.43 to 0.50 ms
with four and none; the noise is as large as the difference.

**Test.** `SmallGroupTest.ZeroedLastRecordLosesNoCommit`, `MasterWithLostCommitsAnswersNoRead` and
`RestoreDataTest.MasterWithLostCommitsFreezesTheClusterAndCanRecoverThem` failed before the fix.

**Fixed in 0.4.0** by a [change of design](../master-group-sizes.md).
