# Masters that were given up returned as a second group

**Found by** a model that tested the operator's procedures (`returning_masters_form_second_group.py`).

**How it showed.** After `recover` on one of three masters, the other two started again, elected a leader and acknowledged changes that the
real cluster never saw.

**Cause.** The survivor refused their requests for their lower restore epoch, but they only logged that.

**Fix.** The refusal carries the epoch. A group that a member refuses for a greater one confirms no read, refers no client to its leader,
and logs a freeze, which outlasts that member's absence.

**What remains.** An old group that reaches no master of the new one and gets no heartbeat has no evidence. Asking its silent chunkservers
for their stamps was not built.

**Cost.** A mistaken `recover` on one master of a healthy group stops that group while the master runs, and leaves it frozen until
`accept-restore`.

**Test.** `RestoreDataTest.MastersThatWereGivenUpServeNothingAndStayFrozen`.
