# A suspended `sync` undid a later run

**Found by** a model that tested `sync`. The resumed run restored an older version of one file, deleted a new one, and exited 0.

**Cause.** It read the destination after its instant of the source, took the later run's copies for its own, and stored its state unconditionally.

**Fix.** A pass reads `mirror.state` before its instant. Before its first change it stores a `run_id` there, on condition that the state is still the one that it read (`StateStore`). Every later write of the state has that condition too.
A pass that has lost the state stops. It starts over only if no other run is active, so that two runs do not supersede each other in turn.

A process can be suspended between any check and its request, so from feature level 5 each mutation of the run carries its id (`MutationRequest.mirror_run`), and the log refuses it once the state has another.
At level 4, the run checks the state once a second. A request that escapes is still conditional on its file, and the run then repairs the path or leaves that to the later one.

An advisory lock was rejected: that of a killed run lasts for `session.timeout`, and that of a suspended one expires.

**Cost.** Three requests for each of up to three writes of the state, and a client and session of its own for each run that has changes.

**Tests.** `test_superseded_run_does_not_undo_a_later_one`, `test_suspended_run_changes_nothing_after_a_later_one`.
