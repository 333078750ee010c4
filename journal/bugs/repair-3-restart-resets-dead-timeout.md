# The restart of a master restarted the dead timeout

**Found by** a model that tested repair (`leader_restart_resets_dead_timeout.py`).

**How it showed.** With a dead timeout of 60 s, a leader that restarted 48 s after a rack loss declared the deaths at 108 s. With three
masters and one of them in the lost rack, a restart of the surviving follower did the same.

**Cause.** A master counted silence from its own start, and both the leader and a majority must have counted the whole timeout.

**Fix.** A master that has not heard a server since its start, for at least the suspect timeout, continues the silence that enough
peers report to form a majority with it. It does not while any peer hears the server. The mass-silence hold follows from the same silences.

**Rejected.** Logging the start of a silence would survive a restart of all masters too, but needs a feature level and a wall clock.
A restart of a majority at once therefore still restarts the timeout, which is also what a power cut of the cluster needs.

**Test.** `RepeatedFaultTest.RestartOfEachMasterDoesNotRestartTheDeadTimeout` failed before the fix.
