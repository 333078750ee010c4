# A recovery applies a request that the lost masters refused

**Found by** a model that read the recovery, and reproduced in a simulation by the model that examined the lead.

**How it shows.** A leader stores a rename that reaches no other master, and loses power. The client repeats it at the next leader, which refuses it because the target
exists by then. The other masters are lost, and the operator recovers from the first leader. After `accept-restore`, the file is renamed.

**Cause.** `recover` adopts the survivor's whole log, including entries that were never chosen. That is mostly harmless: a refusal before the proposal leaves no entry,
and a proposal without a logged result ends with an unknown outcome. Here the result was logged, but in the part of the history that the recovery loses.

**Why it is not fixed.** The survivor has the same disk if the other masters stored the entry and it was acknowledged, because the commit index is stored only with a later record.
Dropping the entries after that index would lose acknowledged changes, also in a recovery from a survivor that has missed nothing.

**Test.** `test_recovery_applies_no_refused_request` is an expected failure.

**Fixed in 0.4.0** by a [change of design](../uncommitted-suffix.md).
