# `init` accepted masters that cannot restart without a rack or zone

**Found by** the audit (N29), and by a model that tested three masters (N32).

**How it showed.** After a power cut, five masters in three zones elected no leader without a zone that had two of them, and nothing had warned. Three masters did not without a rack.

**Cause.** No election rule can help. Let the lost masters and one of the others have chosen a commit, and that one return with an old disk. The remaining disks then equal those of a group without the commit.
So r masters in one rack or zone need [a group of 2r + 2](../master-group-sizes.md), and `init` checked that only for racks, with a warning.

**Fix.** One rule covers racks and zones. `init` refuses such a new cluster, and warns of an existing one, which passes through such groups while it grows. `status` takes a master's zone from the chunkservers of its rack.
`cluster up --zones` spreads a sufficient number over the zones. A cluster on one machine has no rack to lose, and only gets the warning: its addresses are loopback ones, or each master's data directory exists there.

**The audit** keeps six masters in three zones (N81), because five are no longer a supported layout.

**Tests.** `test_group_that_a_rack_loss_can_stop_is_refused_for_a_new_cluster`, `test_invalid_zones_create_nothing`, `test_status_names_the_zone_without_which_five_masters_cannot_restart` and `test_default_masters_restart_without_a_zone_that_has_half_of_the_racks`.
