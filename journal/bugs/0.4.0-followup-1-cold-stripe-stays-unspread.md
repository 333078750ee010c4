# One dead server kept cold stripes on three servers

**Found by** a model that followed up the leads of other testers.

**How it showed.** Chunks that listed a dead replica were committed into cold stripes but never moved, and three servers destroyed them.

**Cause.** The survey moved only chunks without any further replica. It also moved them only after the commit, from which on a chunk is decoded from its cold stripe alone, and it removed the standard stripe meanwhile.

**Fix.** Dead replicas do not prevent a move. The encoding job moves the members first, and starts no stripe without its spread. A standard stripe goes only while the cold one is intact.

**Rejected.** Keeping the standard stripe until the moves end: reads and rebuilds would not have used it.

**Test.** `StripeReleaseTest.ColdStripeIsSpreadAtItsCommitBesideADeadReplica` failed before the fix.

**Cost.** A job holds its slot during its moves, and a cluster without room for them converts nothing.
