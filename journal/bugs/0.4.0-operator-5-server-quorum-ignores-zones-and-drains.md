# The server quorum ignored zones and counted drained racks

**Found by** three models, which tested the operator's tools, the leads of earlier testers and the first fixes (operator-5, leads-9, followup-8).

**How it showed.** With zones of four, two and two racks and the first one down, every backup failed, and restarted masters served nothing. The same happened after five of ten racks had been drained and switched off.

**Cause.** Each rack had one vote until its servers were dead or removed. Unconfirmed masters declare no death, so the wait had no end.

**Fix.** With three or more named zones, the racks of a zone share one vote. A server whose disks are all draining and empty in the chunk table does not vote. Both follow from the logged state, so no format changes and level 4 has the fix too.

**Options.** Ending the vote when the drain starts is simpler, but leaves no voter if the other racks die while the draining ones still hold the data. A command that ends the vote would only repeat what the log already shows.

**Cost.** Two small zones now outvote a large one, so their joint outage stops a restart. Quorums of two states with different zones or drains need not intersect, as after deaths.

**Tests.** `ServerQuorumTest.ExistsWithoutAZoneThatHasMostRacks`, `HistoryConfirmationTest.MastersRestartWithoutTheDrainedHalfOfTheRacks` and `test_default_masters_restart_without_a_zone_that_has_half_of_the_racks`. The three original scripts pass.
