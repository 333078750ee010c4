# A master that was replaying its log won the election

**Found by** a model that tested the masters (`replaying_master_wins_election.py`).

**How it showed.** After a quick restart of the leader, mutations were refused for 22 to 38 s.

**Cause.** Candidacy ignored the applied index, and a leader serves nothing until it has applied its log.

**Fix.** A master is no candidate while it has not applied what was chosen before its start, or two election timeouts ago. It still votes.
In the script, the first mutation then succeeded after 1.3 s.

**What remains.** If all masters restart, the first to finish its replay leads; the log is still bounded by bytes and not by the time to
apply it.

**Test.** `ReplayingMasterTest.IsNoCandidateUntilItHasAppliedItsLog`. Applying takes no simulated time, so it drives the consensus core
directly.
