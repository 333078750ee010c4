# With shared hosts, the upgrade enlarged cold data and blocked the drain of a host

**Found by** a model that tested the operator's tools. Both are regressions of [counting a host as one server](0.4.0-reports-1-members-share-a-host.md).

| How it showed | Cause | Fix |
|---|---|---|
| The first new leader encoded all RS(12,6) again as RS(6,6), also on disks that were 89% full | The stripes no longer fitted the number of hosts | A stripe that fits the chunkservers stays. `status` states what it survives |
| The drain of a host with three members never ended beside an equal new host | The last member was alone on the old host, so its move, and the deletion of its old replica, appeared to weaken the stripe | A drain ignores hosts for a stripe that shares them already |

`drain` now also refuses to leave too few chunkservers for such a stripe.

**Tests.** `SpreadRetentionTest.ColdStripeThatOnlySharesHostsKeepsItsCode` and `HostWithSeveralColdMembersIsReplacedByAnEqualOne` failed before the fix.

**Cost.** Such a stripe survives fewer hosts than its code promises, until hosts are added.

**Regression of the first version.** A model that tested these fixes found that such a stripe kept three copies for ever if it was not yet reduced at the upgrade, because a reduction needs distinct hosts.
That stripe is replaced again, which takes less space than its copies (`UnreducedColdStripeThatSharesHostsIsReplacedAndReduced`).

A replacement after a purge still has the code for the hosts, so it can take more space than it frees: 60 instead of 54 MiB in that model's script. A new stripe must keep the promise of its class. Such a job no longer uses the last writable space.

The same model found that such a stripe stayed crowded after two lost racks had returned, because a move needed an unused host. Without one, a move now keeps only the limits of chunkservers, racks and zones
(`ColdStripeThatSharesHostsIsSpreadAfterTheReturnOfTwoRacks`).

Where no code fits the hosts, an unreduced stripe keeps its three copies beside its parity. That is left so: with one copy, its data would survive fewer hosts than the cold class promises.
