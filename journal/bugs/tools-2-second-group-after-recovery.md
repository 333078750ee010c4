# Masters that were given up returned as a second group

**Found by** a model that tested the operator's procedures (`returning_masters_form_second_group.py`).

**How it showed.** After `recover` on one of three masters, the other two started again, elected a leader and acknowledged changes that the
real cluster never saw.

**Cause.** The survivor refused their requests for their lower restore epoch, but they only logged that.

**Fix.** The refusal carries the epoch. A group that a member refuses for a greater one confirms no read, refers no client to its leader,
and logs a freeze, which outlasts that member's absence.

**Second fix.** An old group that reached no new master and got no heartbeat had no evidence, which is the normal case after a restore on new
hosts. A master now serves no client after its start until it has heard a chunkserver. The first leader also waits until it has compared the
stamps. A failover does not wait. Asking silent chunkservers for their stamps was rejected, because they may be gone.

A model that tested this fix showed that an old group which heard chunkservers of the new one froze, but still served overwritten data
(`superseded_masters_serve_old_data.py`). Every master now refuses reads while a chunkserver has a stamp of a later restore. The next
model restarted them without chunkservers, and they served it again, because every freeze was exempt from the wait for a chunkserver
(`restarted_superseded_masters_serve_old_state.py`). Now only the freeze of an operator's restore is.

**What remains, and why.** Two racks return with their masters and chunkservers, and cannot reach the third, where `recover` has run. They
observe exactly what they would if the third rack were lost, which they must survive. No rule can tell the two cases apart.

**Withdrawn attempt.** In a prototype, masters served clients only after hearing chunkservers of a majority of the racks. The expected-failure test, in which
the old group hears one rack of three, then passed. With two racks the old group still acknowledged a `mkdir`, and a healthy group that restarted with the chunkservers
of one rack refused to read an intact file. Closing the gap needs that majority for `accept-restore` too, which would forbid a recovery after the loss of most racks.

**Cost.** A mistaken `recover` on one master of a healthy group stops that group while the master runs, and leaves it frozen until
`accept-restore`. Masters that start while all chunkservers are down refuse namespace operations.

**Test.** `RestoreDataTest.MastersThatWereGivenUpServeNothingAndStayFrozen` and `MastersThatWereGivenUpServeNothingWithoutAChunkserver`.
