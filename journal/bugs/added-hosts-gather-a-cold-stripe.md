# Added hosts gathered a cold stripe in one rack

**Found by** a model that tested the operator's tools.

**How it showed.** Release 0.4.0 had placed RS(6,6) on four hosts with four chunkservers each. After the upgrade one rack got three more hosts, and moves put up to seven members there. Its outage left files unavailable.

**Cause.** A regression of [counting a host as one server](0.4.0-reports-1-members-share-a-host.md). The layout for the moves omitted the members that share a host, so they did not count toward their racks. A rebuild also preferred an unused host to the limit of a rack.

**Fix.** Such members count toward their rack and zone. The limits of those now precede an unused host, because they also bound the members of a host.

**Test.** `SpreadRetentionTest.MembersThatShareHostsAreNotGatheredInTheRackWithFreeHosts` failed before the fix.

**Cost.** None with one chunkserver on each host.
