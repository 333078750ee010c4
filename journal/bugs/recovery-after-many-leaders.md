# `recover` discarded acknowledged changes after more than 16 later leaders

**Found by** the model that [made the stamp name the proposers](../uncommitted-suffix.md), as a limit of that design.

**How it showed.** In simulation, a `mkdir` that the survivor had acknowledged and stored was missing after 20 elections without it.

**Cause.** The reply to a heartbeat has room for the last 16 proposers, and the survivor needs the first one after its commit index. A list that did not reach that far counted as proof that the entries had been replaced.

**Fix.** A chunkserver extends each list backwards with the one that it holds, to 128 proposers, which fit into the sector of its fence. If no list reaches the survivor's entries, `recover` refuses and leaves the choice to the operator.

**Second fix.** A model that tested the change recovered from a master that had been replaced (`recover_discards_the_suffix_of_a_replaced_master.py`). No leader had listed proposers for it, and the first version took a short list as complete. Any list that does not reach the entries now causes the refusal.

**Rejected.** Sending the oldest proposers does not work, because a new leader does not know the commit index of a master that is down.

**Cost.** None while all masters run, since the list is then empty.

**Tests.** `ManyLeadersTest`. Each case failed before its fix.
