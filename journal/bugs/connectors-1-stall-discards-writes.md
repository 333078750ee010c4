# A stall made a busy mount discard accepted writes

**Found.** A model that tested the clients and connectors paused the masters for 8 s beside 32 streaming writers. Other files lost their
lines, and reads failed at once.

**Cause.** The client refuses new work early when its queues are slow. The mount has no retryable error, and took those refusals as final.

**Fix.** The mount, whose threads already bound its backlog, turns the early refusals of its client off.

**Test.** `test_stall_does_not_refuse_writes_behind_full_buffers`, and the three scripts of the find.

**Cost and limits.** Under overload, a call on the mount waits up to its timeout.
