# Two isolated masters kept each other confirmed

**Found by** a model that tested the tools of the operator.

**How it showed.** Two of five masters were cut off. The others acknowledged a file and returned with old disks, and the cluster served without that file and without a freeze.

**Cause.** Each isolated master dropped its confirmation every 100 ms, and took it back every 50 ms from the view of the other.

**Fix.** An isolated master reports no confirmation, and keeps its own only while a peer reports one. When it reaches a majority again, it drops that confirmation and ignores the views that it requested earlier.

**Regression of the first version.** An isolated master adopted no confirmation at all, so a follower that reached only the leader refused queries. `WrongClockTest.MasterThatKnowsOnlyItsOwnClockSignsNoToken` showed that.

**Options.** Clearing the stored views would miss a reply in flight. Testing the time at each use also covers a paused process that answers before its next refresh.

**Test.** `MinorityPartitionTest.IsolatedMastersDoNotConfirmEachOther`.

**Cost.** After an isolation, a master needs one more exchange of views, every 200 ms, before it is confirmed.
