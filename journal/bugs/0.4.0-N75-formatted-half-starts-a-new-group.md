# The formatted half of a grown group started a new one (partly open)

**Found by** a model that tested the operator's tools.

**How it showed.** A group grew from three to six masters, and the first three kept their files. After they had lost their disks and were formatted, the cluster served nothing.

**Cause.** Empty masters take the members from their files, and started a group as soon as all of those answered.

**Fix.** An empty master refuses a new group once a candidate with log entries has asked it for a pre-vote. It waits 20 ticks before its own first election, which is the longest pause of the other masters' requests.

**Cost.** A new cluster starts a second later.

**Remains.** If no earlier master reaches them, as after [several runs of `init`](tools-1-all-masters-replaced-at-once.md), such masters cannot be told from those of a new cluster. Their group serves nothing and freezes.

**Test.** `test_formatted_half_of_a_grown_group_joins_it_with_the_earlier_files`. The original script passes.
