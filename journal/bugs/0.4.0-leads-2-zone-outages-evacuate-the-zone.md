# Three outages of a zone evacuated it

**Found by** a model that followed the leads of a design review (leads-2), and one that followed those of other testers (followup-3).

**How it showed.** After the third return of a zone, all its replicas left it, and cold stripes no longer survived another zone. Separately, 4 s without heartbeats at the leader
postponed the repair of a lost rack by 30 min.

**Cause.** The outages counted against each server, and the guard against common faults needs a quarter of the servers beyond one rack. An evacuation took any destination.
The leader recorded the outage of a zone, which starts its grace period, from its own view and after 3 s.

**Fix.** A recorded outage of its zone excuses a server like maintenance. No server is unreliable while most of its zone is nearly so, which covers outages that are too short to be recorded.
A readable single copy is never copied to a disk that crowds its stripe. An outage is recorded once a majority of the masters has found the zone overdue.

**Options.** Exchanging the start of each outage would let the grace period exclude servers that fell silent before it. That needs a new field, and the first rack of a real outage also falls silent early.
A rack that is lost just before a real outage of its zone therefore still waits for the grace period.

**Wrong guess.** The first test of the evacuation passed without the fix, because its stripe was replaced by one of another code. On a cluster too small for that,
it showed that the first fix missed a disk that is being reconciled after a restart.

**Test.** `ZoneOutageTest` and `SpreadRetentionTest.EvacuationOfWorkingDisksCrowdsNoColdStripe`.

**Cost.** After an outage of less than a fifth of the dead timeout, late servers get only the dead timeout. An unreliable server keeps the cold members that fit nowhere else.
